package rest

import (
	"encoding"
	"maps"
	"reflect"
	"slices"
	"strings"
)

type object = map[string]any

// OpenAPI returns the OpenAPI 3.1 document of the routes, ready for encoding as JSON.
func OpenAPI(title, description string, routes []*Route) map[string]any {
	paths := map[string]object{}
	for _, route := range routes {
		if paths[route.Path] == nil {
			paths[route.Path] = object{}
		}
		paths[route.Path][strings.ToLower(route.Method)] = route.operation()
	}
	problem := object{"type": "object", "required": []string{"error"}, "properties": object{"error": object{"type": "string"}}}
	return object{
		"openapi":  "3.1.0",
		"info":     object{"title": title, "description": description, "version": "1"},
		"paths":    paths,
		"security": []object{{"token": []string{}}},
		"components": object{
			"securitySchemes": object{"token": object{"type": "http", "scheme": "bearer"}},
			"responses":       object{"Problem": object{"description": "What went wrong.", "content": content("application/json", problem)}},
		},
	}
}

func (r *Route) operation() object {
	reply := content(r.MediaType, object{})
	if r.MediaType == "" {
		reply = content("application/json", schemaOf(r.Response))
	}
	tag, _, _ := strings.Cut(r.Name, ".")
	operation := object{
		"operationId": r.Name, "summary": r.Summary, "description": r.Access, "tags": []string{tag},
		"responses": object{
			"200":     object{"description": "Success.", "content": reply},
			"default": object{"$ref": "#/components/responses/Problem"},
		},
	}
	if r.Access == "" {
		operation["description"], operation["security"] = "Needs no token.", []object{}
	}
	parameters := []object{}
	for _, f := range fieldsOf(r.Request) {
		switch f.in {
		case inPath, inQuery:
			parameters = append(parameters, object{
				"name": f.name, "in": f.in, "required": f.in == inPath, "description": f.Tag.Get("help"), "schema": schemaOf(f.Type),
			})
		case inBody:
			operation["requestBody"] = object{"required": true, "content": content(f.name, object{})}
		case inJSON:
			operation["requestBody"] = object{"content": content("application/json", schemaOf(r.Request))}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.Headers)) {
		parameters = append(parameters, object{"name": name, "in": "header", "description": r.Headers[name], "schema": object{"type": "string"}})
	}
	operation["parameters"] = parameters
	return operation
}

func content(mediaType string, schema object) object {
	return object{mediaType: object{"schema": schema}}
}

func jsonType(t reflect.Type) string {
	zero := reflect.Zero(t)
	switch kind := t.Kind(); {
	case kind == reflect.Pointer:
		return jsonType(t.Elem())
	case kind == reflect.String || t.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
		return "string"
	case kind == reflect.Bool:
		return "boolean"
	case zero.CanInt() || zero.CanUint():
		return "integer"
	case zero.CanFloat():
		return "number"
	case kind == reflect.Slice:
		return "array"
	}
	return "object"
}

func schemaOf(t reflect.Type) object {
	kind := jsonType(t)
	if t.Kind() == reflect.Pointer {
		schema := schemaOf(t.Elem())
		schema["type"] = []string{kind, "null"}
		return schema
	}
	schema := object{"type": kind}
	switch {
	case kind == "integer" && t.Bits() == 64:
		schema["format"] = "int64"
	case kind == "array":
		schema["items"] = schemaOf(t.Elem())
	case kind == "object" && t.Kind() == reflect.Struct:
		properties, required := object{}, []string{}
		for _, f := range fieldsOf(t) {
			if f.in != inJSON {
				continue
			}
			property := schemaOf(f.Type)
			if help := f.Tag.Get("help"); help != "" {
				property["description"] = help
			}
			properties[f.name] = property
			if f.tagged("required") {
				required = append(required, f.name)
			}
		}
		schema["properties"], schema["required"] = properties, required
	}
	return schema
}

// FillLists replaces the nil slices that the value behind pointer reaches with
// empty ones, so that JSON has [] where the schema promises an array.
func FillLists(pointer any) { fillLists(reflect.ValueOf(pointer)) }

func fillLists(v reflect.Value) {
	switch {
	case v.Kind() == reflect.Pointer && !v.IsNil():
		fillLists(v.Elem())
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fillLists(v.Field(i))
		}
	case v.Kind() == reflect.Slice && v.IsNil() && v.CanSet():
		v.Set(reflect.MakeSlice(v.Type(), 0, 0))
	case v.Kind() == reflect.Slice:
		for i := range v.Len() {
			fillLists(v.Index(i))
		}
	}
}
