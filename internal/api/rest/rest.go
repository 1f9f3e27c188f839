// Package rest maps typed requests to HTTP and back, and describes them in
// OpenAPI. A request is a struct whose tags say where each field travels:
//
//	path:"id"      a segment of the path
//	query:"after"  a query parameter
//	json:"name"    a member of the JSON body
//	body:"TYPE"    the whole body, as a []byte of that media type
//
// A field may also have required:"", a help text, and secret:"" to keep it out
// of Describe. The command line reads the same structs as flags.
package rest

import (
	"encoding"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"
)

// Route is one method and path, and the types that it takes and returns.
type Route struct {
	Name    string // such as "members.pardon"
	Method  string
	Path    string // with {name} for each path field
	Summary string
	// Access says in words which credential opens the route. Empty means that none is needed.
	Access  string
	Request reflect.Type
	// Response is the JSON reply's type, unless MediaType is set.
	Response  reflect.Type
	MediaType string
	// Headers describes the optional request headers, by name.
	Headers map[string]string
}

// FieldError says what is wrong with one part of a request.
type FieldError struct {
	Field   string
	Problem string
}

func (e *FieldError) Error() string { return e.Field + ": " + e.Problem }

type location string

const (
	inPath  location = "path"
	inQuery location = "query"
	inBody  location = "body"
	inJSON  location = "json"
)

type field struct {
	reflect.StructField
	in   location
	name string // for inBody, the media type
}

func (f *field) tagged(tag string) bool {
	_, has := f.Tag.Lookup(tag)
	return has
}

// fieldsOf lists a struct's tagged fields, those of embedded structs too.
func fieldsOf(t reflect.Type) []field {
	var fields []field
	for _, f := range reflect.VisibleFields(t) {
		for _, in := range []location{inPath, inQuery, inBody, inJSON} {
			if tag, has := f.Tag.Lookup(string(in)); has && tag != "-" {
				name, _, _ := strings.Cut(tag, ",")
				fields = append(fields, field{f, in, name})
				break
			}
		}
	}
	return fields
}

// parseText sets a path or query field.
func parseText(v reflect.Value, text string) error {
	if parser, ok := v.Addr().Interface().(encoding.TextUnmarshaler); ok {
		return parser.UnmarshalText([]byte(text))
	}
	switch {
	case v.CanUint():
		n, err := strconv.ParseUint(text, 10, v.Type().Bits())
		v.SetUint(n)
		return explain(err, v.Type())
	case v.Kind() == reflect.Bool:
		b, err := strconv.ParseBool(text)
		v.SetBool(b)
		return explain(err, v.Type())
	case v.CanInt():
		n, err := strconv.ParseInt(text, 10, v.Type().Bits())
		v.SetInt(n)
		return explain(err, v.Type())
	}
	v.SetString(text)
	return nil
}

func formatText(v reflect.Value) string {
	if stringer, ok := v.Interface().(encoding.TextMarshaler); ok {
		text, _ := stringer.MarshalText() // identifiers always have a text form
		return string(text)
	}
	return fmt.Sprint(v.Interface())
}

// explain replaces a parser's error with what the type accepts.
func explain(err error, t reflect.Type) error {
	if err == nil {
		return nil
	}
	switch kind := jsonType(t); {
	case kind == "integer" && reflect.Zero(t).CanUint():
		return fmt.Errorf("must be an integer from 0 to %d", uint64(1)<<t.Bits()-1)
	case kind == "boolean":
		return errors.New("must be true or false")
	default:
		return fmt.Errorf("must be a JSON %s", kind)
	}
}
