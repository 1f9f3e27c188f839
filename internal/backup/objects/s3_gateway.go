package objects

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
)

// errorBytesMax is far above any error of S3's.
const errorBytesMax = 64 << 10

// pastGateways turns a 404 that is not the store's own into a 502, which is retried. A gateway answers
// so while its store restarts, and the library would take that for a missing object.
type pastGateways struct{ http.RoundTripper }

func (t pastGateways) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := t.RoundTripper.RoundTrip(request)
	if err != nil || reply.StatusCode != http.StatusNotFound || reply.Header.Get("X-Amz-Request-Id") != "" {
		return reply, err
	}
	body, err := io.ReadAll(io.LimitReader(reply.Body, errorBytesMax))
	if err = errors.Join(err, reply.Body.Close()); err != nil {
		return nil, err
	}
	var own struct {
		XMLName xml.Name `xml:"Error"`
		Code    string
	}
	if xml.Unmarshal(body, &own) != nil || own.Code == "" {
		reply.StatusCode, reply.Status = http.StatusBadGateway, "502 Bad Gateway"
		body = []byte("something other than the S3 store has answered 404")
	}
	reply.Body = io.NopCloser(bytes.NewReader(body))
	return reply, nil
}
