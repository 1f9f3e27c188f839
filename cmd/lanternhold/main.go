// Command lanternhold is a replicated private BitTorrent tracker that decides
// whether each member's reported upload is real.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/alecthomas/kong"
)

// version is set by the release script.
var version string

func buildVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends a command that is slow to stop.
	context.AfterFunc(ctx, stop)
	var parsed commands
	cli := kong.Parse(&parsed, append(parserOptions(ctx),
		kong.Name("lanternhold"),
		kong.Description("A replicated private BitTorrent tracker that checks members' upload claims."),
		kong.Vars{"version": buildVersion()},
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
	)...)
	handleHangups(isService(cli.Command()) || parsed.Backup.Follow, stop)
	err := cli.Run()
	stop()
	cli.FatalIfErrorf(err)
}
