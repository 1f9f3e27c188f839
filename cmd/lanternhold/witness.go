package main

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"os"

	"github.com/lanternhold/lanternhold/internal/witness"
)

type witnessCommand struct {
	API      []string         `name:"api" required:"" placeholder:"URL" help:"The API of one or more nodes. Requests are spread over all that answer."`
	Token    string           `required:"" env:"LANTERNHOLD_WITNESS_TOKEN" help:"This machine's token, from POST /v1/witness-machines."`
	Listen   []netip.AddrPort `required:"" placeholder:"IP:PORT" help:"The address to dial from and listen on, or one of each family. Witnesses take random ports from PORT upwards."`
	LastPort uint16           `default:"65535" placeholder:"PORT" help:"The highest port to listen on."`
	// SingleFamily keeps an address private or out of use, a gain that was not measured. It is off because members of the other
	// family could then not be audited. Give it if that address is filtered. See journal/witness-fleet.md.
	SingleFamily bool     `help:"Do not add the interface's address of the other family."`
	Advertise    []string `placeholder:"HOST[:PORT]" help:"The address or name that members see, if a NAT changes it, and the port that it maps to the first."`
	Witnesses    int      `default:"16" help:"How many witnesses to run."`
	BudgetMbit   float64  `default:"1000" help:"The most payload to download, in Mbit/s."`
	// MonthlyGB bounds the host's bill, a gain that was not measured. It is off because a capped machine audits
	// nobody. Set it on a metered line. See journal/witness-fleet.md.
	MonthlyGB float64 `name:"monthly-gb" help:"The most payload to download in a calendar month, in GB. The default is no cap."`
	Spool     string  `type:"path" placeholder:"DIR" help:"Where reports wait for delivery. The default is under ~/.local/state/lanternhold."`
	Verbose   bool    `help:"Log every task."`
}

func (c *witnessCommand) Run(ctx context.Context) error {
	const bytesPerMbit, budgetMbitMax = 125_000, 1e6
	if !(c.BudgetMbit >= 0.001 && c.BudgetMbit <= budgetMbitMax) { // NaN fails too
		return errors.New("budget-mbit: must be from 0.001 to 1000000")
	}
	const bytesPerGB, monthlyGBMax = 1e9, 1e9
	if c.MonthlyGB != 0 && !(c.MonthlyGB >= 0.001 && c.MonthlyGB <= monthlyGBMax) {
		return errors.New("monthly-gb: must be from 0.001 to 1000000000")
	}
	level := slog.LevelInfo
	if c.Verbose {
		level = slog.LevelDebug
	}
	host, err := witness.Open(witness.Config{
		APIURLs: c.API, Token: c.Token, Listen: c.Listen, LastPort: c.LastPort, SingleFamily: c.SingleFamily, Advertise: c.Advertise,
		Witnesses: c.Witnesses, MonthBytesMax: int64(c.MonthlyGB * bytesPerGB), Version: buildVersion(),
		BudgetBytesPerSec: int64(c.BudgetMbit * bytesPerMbit), SpoolDir: c.Spool,
		Log: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level})),
	})
	if err != nil {
		return err
	}
	return host.Run(ctx)
}
