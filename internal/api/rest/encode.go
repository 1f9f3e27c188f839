package rest

import (
	"bytes"
	"encoding/json"
	"net/url"
	"reflect"
	"strings"
)

// Message is a request as it is sent.
type Message struct {
	Target      string // the path and the query
	ContentType string
	Body        []byte
}

// Encode is the inverse of Bind.
func (r *Route) Encode(request any) (Message, error) { return r.encode(request, false) }

// Describe is Encode for a log. It leaves out a raw body and hides secret fields.
func (r *Route) Describe(request any) (Message, error) { return r.encode(request, true) }

func (r *Route) encode(request any, hide bool) (message Message, err error) {
	source := reflect.ValueOf(request).Elem()
	message.Target = r.Path
	query, members := url.Values{}, map[string]any{}
	for _, f := range fieldsOf(source.Type()) {
		switch value := source.FieldByIndex(f.Index); {
		case f.in == inPath && hide && f.tagged("secret"):
			message.Target = strings.Replace(message.Target, "{"+f.name+"}", "(hidden)", 1)
		case f.in == inPath:
			message.Target = strings.Replace(message.Target, "{"+f.name+"}", url.PathEscape(formatText(value)), 1)
		case value.IsZero() && !f.tagged("required"):
		case f.in == inQuery:
			query.Set(f.name, formatText(value))
		case f.in == inJSON && hide && f.tagged("secret"):
			members[f.name] = "(hidden)"
		case f.in == inJSON:
			fillLists(value) // null would mean "leave it", where an empty list was meant
			members[f.name] = value.Interface()
		case !hide:
			message.ContentType, message.Body = f.name, value.Bytes()
		}
	}
	if len(query) > 0 {
		message.Target += "?" + query.Encode()
	}
	if len(members) > 0 {
		var body bytes.Buffer
		encoder := json.NewEncoder(&body)
		encoder.SetEscapeHTML(false)
		err = encoder.Encode(members)
		message.ContentType, message.Body = "application/json", bytes.TrimSpace(body.Bytes())
	}
	return message, err
}
