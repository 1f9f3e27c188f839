package main

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
)

// parserOptions make the parser read a value as the API does, or refuse it.
func parserOptions(ctx context.Context) []kong.Option {
	options := []kong.Option{
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.TypeMapper(reflect.TypeFor[*[]string](), kong.MapperFunc(appendToList)),
		kong.WithBeforeApply(func(parsed *kong.Context) error {
			return errors.Join(refuseIgnoredFlags(parsed), refuseStreams(parsed))
		}),
	}
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(decodeDecimal)))
	}
	return options
}

// decodeDecimal stands in for the parser's own mappers, which take the padded id 0017 for octal.
func decodeDecimal(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("number")
	if err != nil {
		return err
	}
	text, bits := token.String(), target.Type().Bits()
	if target.CanInt() {
		number, err := strconv.ParseInt(text, 10, bits)
		if err != nil {
			return fmt.Errorf("expected a decimal integer of %d bits but got %q", bits, text)
		}
		target.SetInt(number)
		return nil
	}
	number, err := strconv.ParseUint(text, 10, bits)
	if err != nil {
		return fmt.Errorf("expected a decimal integer of %d bits, with no sign, but got %q", bits, text)
	}
	target.SetUint(number)
	return nil
}

// appendToList makes the occurrences of an optional list add up, as those of any other list do.
func appendToList(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("list", &text); err != nil {
		return err
	}
	list := []string{}
	if !target.IsNil() {
		list = append(list, *target.Interface().(*[]string)...)
	}
	for _, item := range kong.SplitEscaped(text, ctx.Value.Tag.Sep) {
		if len(strings.Fields(item)) > 1 {
			return fmt.Errorf("%q has a space or a line break in it; separate the items with commas", item)
		}
		list = append(list, item)
	}
	target.Set(reflect.ValueOf(&list))
	return nil
}

// refuseIgnoredFlags refuses a command line of which a part would have no effect.
func refuseIgnoredFlags(parsed *kong.Context) error {
	given := map[string]bool{}
	for _, step := range parsed.Path {
		flag := step.Flag
		if flag == nil || step.Resolved {
			continue
		}
		if given[flag.Name] && !flag.IsCumulative() && flag.Target.Type() != reflect.TypeFor[*[]string]() {
			return fmt.Errorf("--%s is given twice, and takes one value", flag.Name)
		}
		given[flag.Name] = true
	}
	if given["config"] && (given["api"] || given["token"]) {
		return errors.New("--config gives the address and the token, so it cannot be used with --api or --token")
	}
	return nil
}

// refuseStreams refuses "-" where only a path will do. The parser passes it on, and it would name a file.
func refuseStreams(parsed *kong.Context) error {
	for _, step := range parsed.Path {
		value := step.Positional
		if step.Flag != nil {
			value = step.Flag.Value
		}
		if value != nil && isPath(value.Tag) && parsed.Value(step).String() == "-" {
			return fmt.Errorf("%s must be a path: standard input and output cannot be used here", value.ShortSummary())
		}
	}
	return nil
}

// isPath includes the tag "place", of a path that may also be a bucket's URL.
func isPath(tag *kong.Tag) bool {
	return tag.Type == "path" || tag.Type == "existingfile" || tag.Has("place")
}
