// Package dashboard is Drover in a browser: the live page that every node serves,
// and the page of a finished run.
//
// Both are plain HTML, CSS and JavaScript with no build step, and ask nothing of
// any other host. The charts are uPlot's, copied unchanged from its npm package
// into assets/uplot. Keys and reasons are only ever set as text, never as markup.
package dashboard

import (
	"embed"
	"net/http"
)

// AssetPrefix starts the path of each file that the live page loads.
const AssetPrefix = "/assets/"

//go:embed assets
var files embed.FS

// Handler serves the live page at "/", and its files. The page reads the JSON
// API of the same node, and changes nothing.
func Handler() http.Handler {
	assets := http.FileServerFS(files)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'; base-uri 'none'")
		if r.URL.Path == "/" {
			http.ServeFileFS(w, r, files, "assets/live.html")
		} else {
			assets.ServeHTTP(w, r)
		}
	})
}
