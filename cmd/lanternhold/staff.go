package main

import (
	"context"

	"github.com/alecthomas/kong"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/directory"
)

type casesCommand struct {
	connection
	List    api.CaseListing   `cmd:"" default:"withargs" help:"Open cases, by withheld bytes."`
	Show    api.MemberRef     `cmd:"" help:"The case that a member is in."`
	Circles api.CircleListing `cmd:"" help:"Members whose upload goes to the same few accounts."`
	Orders  api.None          `cmd:"" help:"The audit orders that stand."`

	Assign     api.CaseAssignment `cmd:"" help:"Say who works the case that a member is in."`
	Note       api.NewNote        `cmd:"" help:"Add a note to a member, and so to its case."`
	Notes      api.MemberRef      `cmd:"" help:"The notes on a member."`
	RemoveNote api.NoteRef        `cmd:"" help:"Remove a note."`
}

func (c *casesCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.run(ctx, parsed, actions{
		"list": send(api.ListCases, &c.List), "show": send(api.GetCase, &c.Show), "orders": send(api.ListOrders, &c.Orders),
		"circles": send(api.ListCircles, &c.Circles), "assign": send(api.AssignCase, &c.Assign),
		"note": send(api.AddNote, &c.Note), "notes": send(api.ListNotes, &c.Notes), "remove-note": send(api.RemoveNote, &c.RemoveNote),
	})
}

type witnessHostCommand struct {
	connection
	List    api.None           `cmd:"" help:"Health, lag, spend and flags."`
	Add     api.NewHost        `cmd:"" help:"Add a machine and print its token."`
	Spend   api.SpendRequest   `cmd:"" help:"What witnesses took, by day and kind of task, and against their budget."`
	Cap     api.HostCaps       `cmd:"" help:"Cap its traffic. The process's own caps hold too."`
	Pause   api.HostRef        `cmd:"" help:"Give it no new tasks for now. It finishes those that it has."`
	Drain   api.HostRef        `cmd:"" help:"Give it no new tasks. Stop its process once the list shows it as drained."`
	Resume  api.HostRef        `cmd:"" help:"End its pause or drain."`
	Rotate  api.HostRef        `cmd:"" help:"End its token and print a new one. Its evidence is kept."`
	Retire  api.HostRef        `cmd:"" help:"End its token for good. Its evidence is kept."`
	Preview api.HostRef        `cmd:"" help:"List the members whom revoking it would affect."`
	Revoke  api.HostRevocation `cmd:"" help:"End its token and void its evidence. This cannot be undone."`
}

func (c *witnessHostCommand) Run(ctx context.Context, parsed *kong.Context) error {
	caps, err := c.Cap.Change()
	if err != nil {
		return err
	}
	return c.run(ctx, parsed, actions{
		"cap":    send(api.ControlHost, caps),
		"pause":  send(api.ControlHost, &api.HostChange{HostRef: c.Pause, Mode: new(directory.HostPause)}),
		"drain":  send(api.ControlHost, &api.HostChange{HostRef: c.Drain, Mode: new(directory.HostDrain)}),
		"resume": send(api.ControlHost, &api.HostChange{HostRef: c.Resume, Mode: new(directory.HostRun)}),

		"list": send(api.ListHosts, &c.List), "add": send(api.AddHost, &c.Add),
		"spend": send(api.GetSpend, &c.Spend), "rotate": send(api.RotateHostToken, &c.Rotate), "retire": send(api.RetireHost, &c.Retire),
		"preview": send(api.PreviewRevocation, &c.Preview), "revoke": send(api.RevokeHost, &c.Revoke),
	})
}

type accessCommand struct {
	connection
	Staff       api.None         `cmd:"" help:"List staff accounts."`
	AddStaff    api.StaffAccount `cmd:"" help:"Create a staff account, or give it a new token and role."`
	RemoveStaff api.NameRef      `cmd:"" help:"Remove a staff account and end its sessions."`
	Tokens      api.None         `cmd:"" help:"List site tokens."`
	AddToken    api.SiteToken    `cmd:"" help:"Create a scoped token, in place of any with that name."`
	RemoveToken api.NameRef      `cmd:"" help:"End a site token."`
	Log         api.LogListing   `cmd:"" help:"One page of the audit log."`

	RotateOperatorToken api.Rotation    `cmd:"" help:"Print a new token for the operator. For a day every node accepts it and the present one."`
	EndRotation         api.RotationEnd `cmd:"" help:"End the old token now. Every node must have restarted with the new one."`
}

func (c *accessCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.run(ctx, parsed, actions{
		"staff": send(api.ListStaff, &c.Staff), "add-staff": send(api.PutStaff, &c.AddStaff), "remove-staff": send(api.DeleteStaff, &c.RemoveStaff),
		"tokens": send(api.ListTokens, &c.Tokens), "add-token": send(api.PutToken, &c.AddToken), "remove-token": send(api.DeleteToken, &c.RemoveToken),
		"log": send(api.AuditLog, &c.Log), "rotate-operator-token": send(api.RotateOperatorToken, &c.RotateOperatorToken),
		"end-rotation": send(api.EndRotation, &c.EndRotation),
	})
}
