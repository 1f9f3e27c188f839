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
	Logs []string `arg:"" help:"Access logs in the combined format or JSON, in any order. Names that end in .gz are decompressed."`
}

func (c *accessLogCommand) Run(ctx context.Context) error {
	if err := refuseOverwrite(c.Out, append([]string{c.Site}, c.Logs...)); err != nil {
		return err
	}
	var logs []accesslog.Log
	for _, path := range c.Logs {
		file, err := trace.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		logs = append(logs, accesslog.Log{Name: path, Reader: file})
	}
	out, err := trace.Create(c.Out)
	if err != nil {
		return err
	}
	var converter *accesslog.Converter
	err = readFile(c.Site, func(site io.Reader) (err error) {
		converter, err = accesslog.New(site, out)
		return err
	})
	if err == nil {
		err = converter.Convert(logs)
		converter.WriteLeftOut()
		fmt.Fprintln(os.Stderr, &converter.Summary)
	}
	// An interrupt may have ended the program that fed it, and so cut the logs short.
	return errors.Join(err, ctx.Err(), out.Close())
}

// refuseOverwrite refuses an output that is one of the inputs, under any name.
func refuseOverwrite(out string, inputs []string) error {
	stat := func(path string, standard *os.File) (os.FileInfo, error) {
		if path == "-" {
			return standard.Stat()
		}
		return os.Stat(path)
	}
	written, missing := stat(out, os.Stdout)
	for _, path := range inputs {
		read, err := stat(path, os.Stdin)
		if err != nil {
			return err
		}
		if missing == nil && written.Mode().IsRegular() && os.SameFile(read, written) {
			return fmt.Errorf("out: %s is also the input %s", out, path)
		}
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
