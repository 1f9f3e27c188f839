package rest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/lanternhold/lanternhold/internal/trace"
)

// valuesMax bounds the memory that decoding a body takes. The longest list that a route takes has under half as many.
const valuesMax = 200_000

// Bind fills the struct that request points to. Its error is a *FieldError.
// An unknown query parameter or JSON member is one, since it is most likely a
// misspelt change that would otherwise be dropped in silence. So is one that is given twice.
func Bind(r *http.Request, body []byte, request any) error {
	target := reflect.ValueOf(request).Elem()
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return &FieldError{"query", err.Error()}
	}
	var members []field
	raw := false
	for _, f := range fieldsOf(target.Type()) {
		value := target.FieldByIndex(f.Index)
		switch f.in {
		case inPath:
			err = parseText(value, r.PathValue(f.name))
		case inQuery:
			if len(query[f.name]) > 1 {
				err = errors.New("is given twice")
			} else if text := query.Get(f.name); text != "" {
				err = parseText(value, text)
			} else if query.Has(f.name) && value.Kind() == reflect.Bool {
				value.SetBool(true) // a bare ?brief
			}
			query.Del(f.name)
		case inBody:
			value.SetBytes(body)
			raw = true
		case inJSON:
			members = append(members, f)
		}
		if err != nil {
			return &FieldError{f.name, err.Error()}
		}
	}
	if len(query) > 0 {
		return &FieldError{firstKey(query), "is not a parameter of this route"}
	}
	if raw {
		return nil
	}
	return bindJSON(body, target, members)
}

func bindJSON(body []byte, target reflect.Value, members []field) error {
	given := map[string]json.RawMessage{}
	body = bytes.TrimSpace(bytes.TrimPrefix(body, []byte("\uFEFF")))
	if trace.ValuesAtMost(body) > valuesMax {
		return &FieldError{"body", fmt.Sprintf("may have at most %d JSON values", valuesMax)}
	}
	if len(body) > 0 {
		if !utf8.Valid(body) || json.Unmarshal(body, &given) != nil {
			return &FieldError{"body", "must be one JSON object, in UTF-8" + expected(members)}
		}
		if name, found := repeatedMember(json.NewDecoder(bytes.NewReader(body))); found {
			return &FieldError{fmt.Sprintf("%.60s", name), "is given twice"}
		}
	}
	for _, f := range members {
		text, has := given[f.name]
		delete(given, f.name)
		absent := !has || string(text) == "null"
		if f.tagged("required") && (absent || len(bytes.Trim(text, `" `)) == 0) {
			return &FieldError{f.name, "is required"}
		} else if absent {
			continue
		}
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(target.FieldByIndex(f.Index).Addr().Interface())
		if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
			return &FieldError{strings.TrimSuffix(f.name+"."+mismatch.Field, "."), explain(err, mismatch.Type).Error()}
		} else if err != nil {
			return &FieldError{f.name, fmt.Sprintf("%.200s", strings.TrimPrefix(err.Error(), "json: "))}
		}
	}
	if len(given) > 0 {
		return &FieldError{firstKey(given), "is not a field of this route" + expected(members)}
	}
	return nil
}

// repeatedMember finds a name that an object in the next value has twice. The value must be
// valid JSON, which bounds its depth.
func repeatedMember(decoder *json.Decoder) (name string, found bool) {
	decoder.UseNumber()
	opening, _ := decoder.Token()
	if _, nested := opening.(json.Delim); !nested {
		return "", false
	}
	seen := map[string]bool{}
	for decoder.More() {
		if opening == json.Delim('{') {
			key, _ := decoder.Token()
			if name, _ = key.(string); seen[strings.ToLower(name)] { // nested names match in any case
				return name, true
			}
			seen[strings.ToLower(name)] = true
		}
		if name, found = repeatedMember(decoder); found {
			return name, true
		}
	}
	_, _ = decoder.Token() // the closing bracket
	return "", false
}

func firstKey[V any](m map[string]V) string {
	return fmt.Sprintf("%.60s", slices.Min(slices.Collect(maps.Keys(m))))
}

func expected(members []field) string {
	if len(members) == 0 {
		return ""
	}
	names := make([]string, len(members))
	for i, f := range members {
		names[i] = f.name
	}
	return " (the fields are " + strings.Join(names, ", ") + ")"
}
