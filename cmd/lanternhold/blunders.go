package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/mattn/go-isatty"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/api/reprice"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

type changeCommand struct {
	connection
	Show    api.ChangeListing        `cmd:"" help:"One page of the old and new values of an entry in \"lanternhold access log\"."`
	Undo    api.UndoRequest          `cmd:"" help:"Set those values back, but for any that have changed since."`
	Reprice reprice.RepricingRequest `cmd:"" help:"Correct all members for the mistaken multipliers of a period."`
}

func (c *changeCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.run(ctx, parsed, actions{"show": send(api.ListChanges, &c.Show), "undo": send(api.Undo, &c.Undo), "reprice": send(api.Reprice, &c.Reprice)})
}

type erasure struct {
	api.MemberRef
	Yes bool `help:"Do not ask first."`
}

func (e *erasure) send(ctx context.Context, cluster *client.Client) ([]byte, error) {
	if !e.Yes && isatty.IsTerminal(os.Stdin.Fd()) {
		if err := e.ask(ctx, cluster, os.Stdin, os.Stderr); err != nil {
			return nil, err
		}
	}
	return api.EraseMember.Fetch(ctx, cluster, &e.MemberRef)
}

var errNotErased = errors.New("nothing was erased")

func (e *erasure) ask(ctx context.Context, cluster *client.Client, in io.Reader, out io.Writer) error {
	who := fmt.Sprint("member ", e.ID)
	// A token may be able to erase and not to read. Any other failure is the erasure's too.
	if member, err := api.GetMember.Call(ctx, cluster, &e.MemberRef); err == nil {
		if member.Name != "" {
			who += fmt.Sprintf(", %q", member.Name)
		}
		who += fmt.Sprintf(", who has %s of upload", model.FormatBytes(model.Add(member.OpeningUploaded, member.Claimed)))
	}
	fmt.Fprintf(out, "Erase %s? This cannot be undone, and the id cannot be used again. [y/N] ", who)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(in).ReadString('\n') // no answer is a no
		answers <- strings.ToLower(strings.TrimSpace(answer))
	}()
	select {
	case answer := <-answers:
		if slices.Contains([]string{"y", "yes"}, answer) {
			return nil
		}
	case <-ctx.Done():
	}
	return errNotErased
}
