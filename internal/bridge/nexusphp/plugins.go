package nexusphp

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var (
	// packageStart begins an entry of the list that Composer's packages are started from.
	packageStart = regexp.MustCompile(`(?m)^  '([^']+)' =>`)
	// announceHook matches the hooks that the site's own tracker runs.
	announceHook = regexp.MustCompile(`['"](announced|snatched_saved|torrent_promotion|nexus_setting_get)['"]`)
)

// reviewPlugins returns a refusal for each plugin that hooks announces, or of which that cannot be told.
func reviewPlugins(folder string, ignored []string) (refusals []string, _ error) {
	list, err := os.ReadFile(filepath.Join(folder, "bootstrap/cache/packages.php"))
	if errors.Is(err, fs.ErrNotExist) { // the site then starts none
		return nil, nil
	}
	entries := packageStart.Split(string(list), -1)[1:]
	for i, start := range packageStart.FindAllStringSubmatch(string(list), -1) {
		name := start[1]
		if !strings.Contains(entries[i], `'NexusPlugin\\`) || slices.Contains(ignored, name) {
			continue
		}
		advice := "Remove it, or give --ignore-plugin " + name + " to do without that."
		switch hooks, readable := hooksIn(os.DirFS(filepath.Join(folder, "vendor", name))); {
		case len(hooks) > 0:
			refusals = append(refusals, fmt.Sprintf("The plugin %s hooks announces (%s), and would no longer be run for them. %s", name, strings.Join(hooks, ", "), advice))
		case !readable:
			refusals = append(refusals, fmt.Sprintf("The plugin %s may hook announces, since its source is missing or encoded. %s", name, advice))
		}
	}
	return refusals, err
}

// hooksIn takes a plugin's source for readable if all of it could be opened, and it shows the method that the site starts it with.
func hooksIn(plugin fs.FS) (hooks []string, readable bool) {
	err := fs.WalkDir(plugin, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || path.Ext(name) != ".php" {
			return err
		}
		source, err := fs.ReadFile(plugin, name)
		readable = readable || strings.HasSuffix(name, "Repository.php") && bytes.Contains(source, []byte("function boot"))
		for _, match := range announceHook.FindAllSubmatch(source, -1) {
			hooks = append(hooks, string(match[1]))
		}
		return err
	})
	slices.Sort(hooks)
	return slices.Compact(hooks), readable && err == nil
}
