package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/lanternhold/lanternhold/internal/offline/accesslog"
	"github.com/lanternhold/lanternhold/internal/trace"
)

type accessLogCommand struct {
	Site string   `required:"" placeholder:"FILE" help:"The site's member and torrent lines, as for an import."`
	Out  string   `default:"-" placeholder:"TRACE" help:"Trace to write, compressed if it ends in .gz. By default standard output."`
	Logs []string `arg:"" help:"Access logs in nginx's combined format, oldest first. Names that end in .gz are decompressed."`
}

func (c *accessLogCommand) Run(context.Context) error {
	out, err := trace.Create(c.Out)
	if err != nil {
		return err
	}
	var converter *accesslog.Converter
	err = readFile(c.Site, func(site io.Reader) (err error) {
		converter, err = accesslog.New(site, out)
		return err
	})
	for i := 0; i < len(c.Logs) && err == nil; i++ {
		err = readFile(c.Logs[i], converter.Add)
	}
	if err := errors.Join(err, out.Close()); err != nil {
		return err
	}
	s := converter.Summary
	fmt.Fprintf(os.Stderr, "Wrote %d announces. Left out %d with an unknown passkey, %d for an unknown torrent, %d malformed, and %d other requests.\n",
		s.Announces, s.UnknownPasskeys, s.UnknownTorrents, s.Malformed, s.OtherRequests)
	if s.FirstMalformed != nil {
		fmt.Fprintf(os.Stderr, "The first malformed one: %v\n", s.FirstMalformed)
	}
	return nil
}

func readFile(path string, read func(io.Reader) error) error {
	file, err := trace.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := read(file); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
