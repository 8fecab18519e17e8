package deploy

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/compose-spec/compose-go/v2/cli"
	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/labels"
	"sigs.k8s.io/yaml"
)

const root = "../../"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A container is what a file says of one node.
type container struct {
	names []string
	env   map[string]string
}

// newContainer has the variables of the image.
func newContainer(names ...string) container {
	c := container{names, map[string]string{}}
	line := regexp.MustCompile(`(?m)^ENV (.*)`).FindSubmatch(must(os.ReadFile(root + "deploy/Dockerfile")))
	for pair := range strings.FieldsSeq(string(line[1])) {
		name, value, _ := strings.Cut(pair, "=")
		c.env[name] = value
	}
	return c
}

type manifest struct {
	clients, nodes core.Service
	budget         policy.PodDisruptionBudget
	set            apps.StatefulSet
}

// readManifest refuses a field that Kubernetes does not have.
func readManifest() (m manifest) {
	objects := []any{&m.clients, &m.nodes, &m.budget, &m.set}
	for i, text := range strings.Split(string(must(os.ReadFile(root+"deploy/kubernetes.yml"))), "\n---\n") {
		must(0, yaml.UnmarshalStrict([]byte(text), objects[i]))
	}
	return m
}

func (m manifest) pod(ordinal int) container {
	name := fmt.Sprintf("%s-%d", m.set.Name, ordinal)
	c := newContainer(name+"."+m.nodes.Name, name+"."+m.nodes.Name+".shop.svc", m.nodes.Name, m.clients.Name)
	fields := map[string]string{"metadata.name": name, "metadata.namespace": "shop", "metadata.labels['" + core.LabelTopologyZone + "']": fmt.Sprint("zone-", ordinal%3)}
	for _, v := range m.set.Spec.Template.Spec.Containers[0].Env {
		if v.ValueFrom != nil {
			v.Value = fields[v.ValueFrom.FieldRef.FieldPath]
		}
		for earlier, value := range c.env {
			v.Value = strings.ReplaceAll(v.Value, "$("+earlier+")", value)
		}
		c.env[v.Name] = v.Value
	}
	return c
}

func composeServices(t *testing.T, profiles ...string) (all []container) {
	project := must(must(cli.NewProjectOptions([]string{root + "deploy/compose.yml"}, cli.WithProfiles(profiles))).LoadProject(t.Context()))
	for _, name := range project.ServiceNames() {
		service := project.Services[name]
		c := newContainer(append([]string{name}, service.Networks["default"].Aliases...)...)
		for name, value := range service.Environment {
			c.env[name] = *value
		}
		if data := service.Volumes[0]; data.Source != name || data.Target != c.env["DROVER_DIR"] {
			t.Errorf("%s keeps its data in %v", name, data)
		}
		all = append(all, c)
	}
	return all
}

func TestComposeHasThreeNodesAndTwoMore(t *testing.T) {
	if first, all := len(composeServices(t)), len(composeServices(t, "grow")); first != 3 || all != 5 {
		t.Errorf("%d nodes grow to %d", first, all)
	}
}

func TestTheObjectsOfKubernetesFitTogether(t *testing.T) {
	m := readManifest()
	pod := m.set.Spec.Template
	for _, selector := range []labels.Set{
		m.clients.Spec.Selector, m.nodes.Spec.Selector, m.budget.Spec.Selector.MatchLabels, m.set.Spec.Selector.MatchLabels,
		pod.Spec.TopologySpreadConstraints[0].LabelSelector.MatchLabels,
		pod.Spec.Affinity.PodAntiAffinity.RequiredDuringSchedulingIgnoredDuringExecution[0].LabelSelector.MatchLabels,
	} {
		if len(selector) == 0 || !selector.AsSelector().Matches(labels.Set(pod.Labels)) {
			t.Errorf("%q does not select the pods", selector)
		}
	}
	if m.set.Spec.ServiceName != m.nodes.Name || !m.nodes.Spec.PublishNotReadyAddresses || m.set.Spec.PodManagementPolicy != apps.ParallelPodManagement {
		t.Error("pods that are not ready cannot find each other")
	}
	if m.set.Spec.UpdateStrategy.Type != apps.OnDeleteStatefulSetStrategyType {
		t.Error("a rollout replaces a pod while one with a lower number is down")
	}
	if !regexp.MustCompile(`(?m)^    rollingUpdate: null\b`).Match(must(os.ReadFile(root + "deploy/kubernetes.yml"))) {
		t.Error("an apply keeps the rollingUpdate of a set from 0.4.0, and so is refused")
	}
	mounted := map[string]string{}
	for _, mount := range pod.Spec.Containers[0].VolumeMounts {
		mounted[mount.MountPath] = mount.Name
	}
	if mounted[m.pod(0).env["DROVER_DIR"]] != m.set.Spec.VolumeClaimTemplates[0].Name {
		t.Error("the data is on no lasting volume")
	}
	if token := pod.Spec.Volumes[0]; mounted["/run/drover"] != token.Name || token.EmptyDir.Medium != core.StorageMediumMemory {
		t.Error("the token is not in memory")
	}
}
