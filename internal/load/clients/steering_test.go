//go:build debian && linux

package clients

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// steering is how a recording starts a client, and works its buttons.
type steering struct {
	program
	launch func(r *recording) []string
	// press does pause, resume, recheck, announce, add-url, edit-url, remove-url or listen.
	press func(r *recording, button, argument string) error
	quit  os.Signal
}

var steerings = []steering{
	{libtorrent, launchLibtorrent, pressLibtorrent, syscall.SIGTERM},
	{transmission, launchTransmission, pressTransmission, syscall.SIGTERM},
	{rtorrent, launchRtorrent, pressRtorrent, syscall.SIGINT},
	{aria2, launchAria2, pressAria2, syscall.SIGINT},
}

func (r *recording) controlPort() int { return int(r.member.addr.Port()) + 1000 }

func (r *recording) controlAddr() string { return fmt.Sprint("127.0.0.1:", r.controlPort()) }

// converse sends a request to the control port, and reads until that hangs up.
func (r *recording) converse(request string) ([]byte, error) {
	conn, err := net.Dial("tcp", r.controlAddr())
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if _, err = io.WriteString(conn, request); err != nil {
		return nil, err
	}
	return io.ReadAll(conn)
}

// post calls a method over HTTP, and requires a word in the answer.
func (r *recording) post(path string, call map[string]any, success string) error {
	const sessionHeader = "X-Transmission-Session-Id"
	body, err := json.Marshal(call)
	must(r.t, err)
	for session := ""; ; {
		request, err := http.NewRequestWithContext(r.t.Context(), http.MethodPost, "http://"+r.controlAddr()+path, bytes.NewReader(body))
		must(r.t, err)
		request.Header.Set(sessionHeader, session)
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		answer, err := io.ReadAll(response.Body)
		if err = errors.Join(err, response.Body.Close()); response.StatusCode != http.StatusConflict {
			return errors.Join(err, expectWord(answer, success))
		}
		session = response.Header.Get(sessionHeader)
	}
}

func expectWord(answer []byte, word string) error {
	if !bytes.Contains(answer, []byte(word)) {
		return fmt.Errorf("the client answered %q", answer)
	}
	return nil
}

func launchLibtorrent(r *recording) []string {
	m := r.member
	return []string{
		"/usr/bin/python3", "testdata/steer_libtorrent.py", strconv.Itoa(r.controlPort()), m.addr.String() + r.furtherInterfaces,
		r.torrentFile(), m.path("data"), m.path("state", "resume"),
	}
}

func pressLibtorrent(r *recording, button, argument string) error {
	_, err := r.converse(button + " " + argument + "\n")
	return err
}

func launchTransmission(r *recording) []string {
	command, path := transmissionCommand(r.t, r.member), r.member.path("state", "settings.json")
	text, err := os.ReadFile(path)
	must(r.t, err)
	var settings map[string]any
	must(r.t, json.Unmarshal(text, &settings))
	maps.Copy(settings, map[string]any{"rpc-enabled": true, "rpc-bind-address": "127.0.0.1", "rpc-port": r.controlPort()})
	text, err = json.Marshal(settings)
	must(r.t, errors.Join(err, os.WriteFile(path, text, 0o600)))
	return command
}

func pressTransmission(r *recording, button, argument string) error {
	method := map[string]string{
		"pause": "stop", "resume": "start", "recheck": "verify", "announce": "reannounce", "add-url": "set", "edit-url": "set", "remove-url": "set",
		"remove": "remove",
	}[button]
	arguments := map[string]map[string][]any{
		"add-url": {"trackerAdd": {argument}}, "edit-url": {"trackerReplace": {0, argument}}, "remove-url": {"trackerRemove": {0}},
	}[button]
	if button == "pause" {
		defer time.Sleep(2 * time.Second) // it ignores a resume until it has stopped
	}
	return r.post("/transmission/rpc", map[string]any{"method": "torrent-" + method, "arguments": arguments}, "success")
}

func launchRtorrent(r *recording) []string {
	return append(rtorrentCommand(r.t, r.member), "-o", "session.use_lock.set=no,network.scgi.open_port="+r.controlAddr())
}

func pressRtorrent(r *recording, button, argument string) error {
	hash := strings.ToUpper(r.hash.HexString())
	calls := map[string][][]string{
		"pause": {{"d.stop", hash}}, "resume": {{"d.start", hash}}, "recheck": {{"d.check_hash", hash}}, "announce": {{"d.tracker_announce", hash}},
		"add-url":  {{"d.tracker.insert", hash, "1", argument}},
		"edit-url": {{"t.disable", hash + ":t0"}, {"d.tracker.insert", hash, "0", argument}},
	}[button]
	for _, call := range calls {
		const opening, closing = "<param><value><string>", "</string></value></param>"
		body := fmt.Sprintf(`<?xml version="1.0"?><methodCall><methodName>%s</methodName><params>%s</params></methodCall>`,
			call[0], opening+strings.Join(call[1:], closing+opening)+closing)
		head := fmt.Sprintf("CONTENT_LENGTH\x00%d\x00SCGI\x001\x00", len(body))
		answer, err := r.converse(fmt.Sprintf("%d:%s,%s", len(head), head, body))
		if err = errors.Join(err, expectWord(answer, "<params>")); err != nil {
			return err
		}
	}
	return nil
}

func launchAria2(r *recording) []string {
	return append(aria2Command(r.t, r.member), "--enable-rpc", fmt.Sprint("--rpc-listen-port=", r.controlPort()), "--gid="+aria2Download)
}

const aria2Download = "1111111111111111"

func pressAria2(r *recording, button, _ string) error {
	method, has := map[string]string{"pause": "aria2.pause", "resume": "aria2.unpause"}[button]
	if !has {
		return nil // it cannot be made to announce
	}
	return r.post("/jsonrpc", map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": []string{aria2Download}}, `"result"`)
}
