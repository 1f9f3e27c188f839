// Command lanternhold is a replicated private BitTorrent tracker that decides
// whether each member's reported upload is real.
package main

import (
	"context"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"
)

// asFlags reads "version" and "help [COMMAND]" as the flags of those names.
func asFlags(args []string) []string {
	if len(args) < 2 || args[1] != "help" && args[1] != "version" {
		return args
	}
	return slices.Concat(args[:1], args[2:], []string{"--" + args[1]})
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends a command that is slow to stop.
	context.AfterFunc(ctx, stop)
	var parsed commands
	os.Args = asFlags(os.Args)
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
