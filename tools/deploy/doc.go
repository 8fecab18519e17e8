// Package deploy tests the files of deploy/ with the libraries of Kubernetes and Compose, and runs the layouts that
// they describe as processes. It is a module of its own, so that Drover does not depend on those libraries.
package deploy
