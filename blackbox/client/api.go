package client

import (
	"cmp"
	"encoding/json"
	"hash/crc32"
	"net/http"
	"unique"

	"github.com/valyala/fasthttp"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

// Call is one request to the API port. Without a Method it is a POST if it has a body, and otherwise a GET.
type Call struct {
	Token, Method, Path string
	Body                []byte
	// Key, unless it is empty, is the idempotency key.
	Key string
	// Reply, unless it is nil, takes the JSON answer.
	Reply any
}

// API sends a call to a node once.
func (c *Client) API(node int, call Call) record.Attempt {
	return c.do(c.api[node], call.exchange(node))
}

// Ask sends a call that needs no majority to a node once. It is not among the Attempts.
func (c *Client) Ask(node int, call Call) record.Attempt {
	return c.try(c.api[node], call.exchange(node))
}

// AskReady asks a node once whether it is ready, without a token.
func (c *Client) AskReady(node int) { c.Readiness.Add(c.Ask(node, Call{Path: "/readyz"})) }

func (call Call) exchange(node int) exchange {
	return exchange{node: node, torrent: record.NoTorrent, from: record.Now(),
		prepare: func(request *fasthttp.Request) {
			request.SetRequestURI(call.Path)
			if call.Token != "" {
				request.Header.Set("Authorization", "Bearer "+call.Token)
			}
			if call.Key != "" {
				request.Header.Set("Idempotency-Key", call.Key)
			}
			if call.Body != nil || call.Method != "" {
				request.Header.SetMethod(cmp.Or(call.Method, http.MethodPost))
			}
			if call.Body != nil {
				request.Header.SetContentType("application/json")
				request.SetBodyRaw(call.Body)
			}
		},
		judge: func(status int, body []byte) record.Outcome {
			switch {
			case status == http.StatusServiceUnavailable:
				return record.TryAgain
			case status == http.StatusOK && (call.Reply == nil || json.Unmarshal(body, call.Reply) == nil):
				return record.Served
			}
			return record.Wrong
		}}
}

// Verdict reads a verdict from JSON.
type Verdict record.Verdict

// UnmarshalJSON keeps the fields that the checks use, and a digest of them all.
func (v *Verdict) UnmarshalJSON(raw []byte) error {
	var wire struct {
		N           int    `json:"n"`
		InfoHash    string `json:"info_hash"`
		WindowStart int64  `json:"window_start"`
		Verdict     string `json:"verdict"`
		Claimed     int64  `json:"claimed"`
	}
	if err := json.Unmarshal(raw, &wire); err != nil {
		return err
	}
	torrent, err := torrentOf(wire.InfoHash)
	*v = Verdict{N: wire.N, Torrent: torrent, WindowStart: record.Time(wire.WindowStart * 1000),
		Kind: unique.Make(wire.Verdict).Value(), Claimed: wire.Claimed, Digest: crc32.ChecksumIEEE(raw)}
	return err
}

// Entry reads a credit entry from JSON.
type Entry struct {
	Cause               string
	Credited, Forfeited int64
	Digest              uint32 `json:"-"`
}

// UnmarshalJSON keeps the amounts, and a digest of every field.
func (e *Entry) UnmarshalJSON(raw []byte) error {
	type plain Entry
	e.Digest = crc32.ChecksumIEEE(raw)
	return json.Unmarshal(raw, (*plain)(e))
}
