package main

import "runtime/debug"

// release has a row in the changelog's table. It ends in -dev until the commit that is released.
const release = "0.8.0-dev"

// version names the build, and is set by the release script.
var version string

func buildVersion() string {
	build := version
	if info, ok := debug.ReadBuildInfo(); ok && build == "" {
		build = info.Main.Version
	}
	return release + " " + build
}
