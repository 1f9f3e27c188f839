package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/held"
	"github.com/lanternhold/lanternhold/internal/bridge"
	"github.com/lanternhold/lanternhold/internal/core/holdreason"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

type leaveCommand struct {
	connection
	databaseFlag
	Yes bool `help:"Leave. Without it this only says what would happen."`
}

func (c *leaveCommand) Run(ctx context.Context) error {
	departure, err := bridge.OpenDeparture(c.Database)
	if err != nil {
		return err
	}
	defer departure.DB.Close()
	progress, err := departure.Progress(ctx)
	switch {
	case err != nil:
		return err
	case progress.Phase == bridge.Staying && !progress.Attended:
		return errors.New("no bridge is running, and it must write the last peers and credit; start it first")
	case progress.Phase == bridge.Staying && !c.Yes:
		fmt.Println("Leaving closes the cluster for good, and pays the upload of members in good standing that only awaits its downloaders' reports.")
		printHeld(progress)
		printRefusal(progress)
		return errors.New("nothing has changed; to leave, add --yes")
	case progress.Phase <= bridge.Closing:
		if err := c.stopConvicting(ctx); err != nil {
			return err
		}
		if err := departure.Ask(ctx); err != nil {
			return err
		}
	}
	return followDeparture(ctx, departure, func() error { return c.releaseAwaited(ctx) })
}

// stopConvicting comes first, since the last evidence is incomplete.
func (c *leaveCommand) stopConvicting(ctx context.Context) error {
	cluster, err := c.dial()
	if err != nil {
		return err
	}
	defer cluster.Close()
	if rules, err := api.GetRules.Call(ctx, cluster, new(api.None)); err == nil && !rules.Follows(model.ClosingKeepsPeers) && !rules.Loading {
		return fmt.Errorf("leaving needs feature level %d, which the cluster has once every node is upgraded; nothing has changed", model.ClosingKeepsPeers)
	}
	if _, err := api.PauseConvictions.Call(ctx, cluster, &api.Pause{Paused: true}); err != nil {
		return fmt.Errorf("pausing convictions, which takes the operator's token or an admin's: %w", err)
	}
	return nil
}

// releaseAwaited pays what the downloaders who have gone to the old tracker could still have reported. A repeat pays what is left.
func (c *leaveCommand) releaseAwaited(ctx context.Context) error {
	cluster, err := c.dial()
	if err != nil {
		return err
	}
	defer cluster.Close()
	if rules, err := api.GetRules.Call(ctx, cluster, new(api.None)); err != nil || !rules.Loading {
		return cmp.Or(err, errors.New("this cluster is not closed, so it is not the one that the site is leaving"))
	}
	choice := held.Choice{Codes: []string{holdreason.DownloadsAwaited.String()}}
	preview, err := api.PreviewRelease.Call(ctx, cluster, &choice)
	if err != nil || preview.Members == 0 {
		return err
	}
	receipt, err := api.ReleaseHeld.Call(ctx, cluster, &held.Order{Choice: choice, Seen: preview.Seen, Reason: "The site is leaving, so these downloads will not be reported."})
	if err == nil {
		fmt.Printf("Released %s that only awaited its downloaders' reports, to %d members.\n", model.FormatBytes(receipt.Bytes), receipt.Members)
	}
	return err
}

func followDeparture(ctx context.Context, departure bridge.Departure, release func() error) error {
	last := bridge.Progress{Attended: true}
	err := departure.Await(ctx, func(now bridge.Progress) {
		if now.Phase == bridge.Closing && last.Phase != now.Phase {
			fmt.Println("The bridge is closing the cluster, and members are told to try again. If this lasts over a minute, read its log.")
		}
		if now.Phase == bridge.Closing && last.PeersRefusal == "" {
			printRefusal(now)
		}
		if now.Phase >= bridge.HandedBack && last.Phase < bridge.HandedBack {
			fmt.Println("The peers are handed back. Now start the old tracker, and point members' announces and the site's calls at it.")
			fmt.Println("Keep the bridge, the cluster and this command running until the last credit is paid. If this command is interrupted, run it again.")
		}
		if now.Phase == bridge.HandedBack && now.Unsettled != last.Unsettled {
			fmt.Printf("Members whose credit is on its way: %d.\n", now.Unsettled)
		}
		if now.Phase != bridge.Left && !now.Attended && last.Attended {
			fmt.Println("No bridge is running. Start it, and it carries on.")
		}
		last = now
	}, release)
	if err != nil {
		return err
	}
	fmt.Println("The site has left, and its bridges stop. You can stop the cluster.")
	if printHeld(last); last.RefusedRows > 0 {
		fmt.Printf("Figures by torrent that were not written: %d. The table lanternhold_refused has them.\n", last.RefusedRows)
	}
	statement, err := departure.DropStatement(ctx)
	if err == nil {
		fmt.Printf("Disable the bridge's service, and then remove its tables with:\n%s\n", statement)
	}
	return err
}

func printHeld(p bridge.Progress) {
	if p.Holders > 0 {
		fmt.Printf("Verdicts have left %s held, from %d members. Apart from what only awaits reports, that stays unpaid unless staff release it before the site leaves.\n",
			model.FormatBytes(p.HeldBytes), p.Holders)
	}
}

func printRefusal(p bridge.Progress) {
	if p.PeersRefusal != "" {
		fmt.Printf("The peers are not handed back while the database refuses some of their rows: %s\n"+
			"Mend that. If you cannot, delete those rows from lanternhold_refused and the site's own rows of those peers, or their last bytes count twice.\n", p.PeersRefusal)
	}
}
