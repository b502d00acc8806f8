package tunnel

import (
	"fmt"
	"net/http"
	"os"
)

// Site serves the files under dir, and nothing that a link there leads out to.
func Site(dir string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		root, err := os.OpenRoot(dir)
		if err != nil {
			http.NotFound(w, r)
			return
		}
		defer root.Close()
		http.FileServerFS(root.FS()).ServeHTTP(w, r)
	})
}

// placeholder is the site of a volunteer who has none. Its few variants are
// public, so a site of one's own is the better disguise.
func (k *RelayKey) placeholder() http.Handler {
	titles := []string{"Home", "Welcome", "Index", "Hello", "Test page", "Untitled"}
	texts := []string{"Coming soon.", "Under construction.", "Nothing here yet.", "The server is running.", "Back shortly."}
	title, text := titles[int(k.looks[21])%len(titles)], texts[int(k.looks[22])%len(texts)]
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/" {
			http.NotFound(w, r)
			return
		}
		fmt.Fprintf(w, "<!DOCTYPE html>\n<html><head><title>%s</title></head><body><p>%s</p></body></html>\n", title, text)
	})
}
