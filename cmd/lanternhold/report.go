package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/bridge"
	"github.com/lanternhold/lanternhold/internal/console"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/report"
)

// reportFlags is what the commands report and backtest share.
type reportFlags struct {
	Page       string `placeholder:"FILE" help:"Write the whole report there, as a page with plots."`
	SiteTotals string `type:"existingfile" placeholder:"FILE" help:"A CSV file of what the old tracker added to each member's totals in the same time, with the columns member, uploaded and downloaded."`
}

// prepare comes before the long work. It returns nil totals if none are given.
func (f *reportFlags) prepare(inputs ...string) (site map[model.MemberID]report.Amounts, err error) {
	if f.SiteTotals != "" {
		inputs = append(inputs, f.SiteTotals)
		err = readFile(f.SiteTotals, func(file io.Reader) (err error) {
			site, err = report.ReadSiteTotals(file)
			return err
		})
	}
	if err != nil || f.Page == "" {
		return site, err
	}
	if !strings.HasSuffix(f.Page, ".html") {
		return nil, fmt.Errorf("page: %s must end in .html", f.Page)
	}
	return site, refuseOverwrite(f.Page, inputs)
}

// writePage makes a file that only its owner may read, since it names suspects.
func (f *reportFlags) writePage(r *report.Report) error {
	if f.Page == "" {
		return nil
	}
	var page bytes.Buffer
	if err := console.WriteReport(&page, r); err != nil {
		return err
	}
	return os.WriteFile(f.Page, page.Bytes(), 0o600)
}

func printSummary(w io.Writer, r *report.Report) { fmt.Fprintln(w, strings.Join(r.Summary(), "\n")) }

type reportCommand struct {
	connection
	reportFlags
}

func (c *reportCommand) Run(ctx context.Context) error {
	site, err := c.prepare()
	if err != nil {
		return err
	}
	cluster, err := c.dial()
	if err != nil {
		return err
	}
	defer cluster.Close()
	r, err := awaitReport(ctx, cluster)
	if err != nil {
		return err
	}
	if site != nil {
		var accounts bridge.Accounts
		if err := accounts.CatchUp(ctx, cluster); err != nil {
			return err
		}
		r.Comparison = report.Compare(accounts.Unenforced(), site)
	}
	if c.JSON {
		return c.report(r, c.writePage(r))
	}
	printSummary(os.Stdout, r)
	return c.writePage(r)
}

func awaitReport(ctx context.Context, cluster *client.Client) (*report.Report, error) {
	defer showProgress(func() string { return "report: all history is being judged again" })()
	for {
		if answer, err := api.GetReport.Call(ctx, cluster, &api.None{}); err != nil || answer.Report != nil {
			return answer.Report, err
		}
	}
}
