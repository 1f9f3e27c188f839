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

// stopSignals returns the signals on which a command tidies up and ends. A hangup is one, except under nohup.
func stopSignals() []os.Signal {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if signal.Ignored(syscall.SIGHUP) {
		return signals
	}
	// A closed terminal may send two hangups, and the second must not cut the tidying short.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	return append(signals, syscall.SIGHUP)
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), stopSignals()...)
	// A second signal ends a command that is slow to stop.
	context.AfterFunc(ctx, stop)
	cli := kong.Parse(&commands{}, append(parserOptions(ctx),
		kong.Name("lanternhold"),
		kong.Description("A replicated private BitTorrent tracker that checks members' upload claims."),
		kong.Vars{"version": buildVersion()},
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
	)...)
	err := cli.Run()
	stop()
	cli.FatalIfErrorf(err)
}
