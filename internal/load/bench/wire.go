package bench

import (
	"bytes"
	"encoding/hex"
	"strconv"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// appendRequest writes a peer's announce as libtorrent would. With a ticket it follows a redirect.
func (p *population) appendRequest(dst []byte, s *shot) []byte {
	index, e := s.peer, &p.peers[s.peer]
	passkey, id := p.passkey(model.MemberID(e.member)), p.peerID(index)
	dst = append(append(dst, "GET /"...), passkey[:]...)
	dst = appendHash(append(dst, "/announce?info_hash="...), p.infoHash(e.torrent))
	dst = append(append(dst, "&peer_id="...), id[:]...)
	dst = strconv.AppendInt(append(dst, "&port="...), int64(p.loopbackEndpoint(index).Port()), 10)
	dst = strconv.AppendInt(append(dst, "&uploaded="...), e.uploaded, 10)
	dst = strconv.AppendInt(append(dst, "&downloaded="...), e.downloaded, 10)
	var left int64
	if e.leecher {
		left = torrentBytes - e.pastDown - e.downloaded
	}
	dst = strconv.AppendInt(append(dst, "&left="...), left, 10)
	dst = append(append(dst, "&corrupt=0&key="...), id[12:]...)
	if !e.started {
		dst = append(dst, "&event=started"...)
	} else if e.stopped {
		dst = append(dst, "&event=stopped"...)
	}
	dst = append(dst, "&numwant=50&compact=1&no_peer_id=1&supportcrypto=1&redundant=0"...)
	dst = p.appendID(dst, index)
	if s.ticket != "" {
		dst = append(append(dst, "&ticket="...), s.ticket...)
	}
	dst = append(dst, " HTTP/1.1\r\nHost: tracker\r\nUser-Agent: qBittorrent/4.5.2\r\nAccept-Encoding: gzip\r\n"...)
	if s.proxied {
		dst = append(p.loopbackEndpoint(index).Addr().AppendTo(append(dst, "X-Forwarded-For: "...)), "\r\n"...)
	}
	if !s.keepAlive {
		dst = append(dst, "Connection: close\r\n"...)
	}
	return append(dst, "\r\n"...)
}

func appendHash(dst []byte, hash model.InfoHash) []byte {
	for i := range hash {
		dst = hex.AppendEncode(append(dst, '%'), hash[i:i+1])
	}
	return dst
}

// answer is how an announce ended.
type answer uint8

const (
	acknowledged answer = iota
	triedAgain          // status 503
	rejected            // any other reply
	lost                // no whole reply
	answerKinds
	// redirected does not end the announce, whose shot now has a ticket.
	redirected
)

// classify reads the reply to s. It is lost until all of it is there.
func (s *shot) classify(response []byte) answer {
	head, body, whole := bytes.Cut(response, []byte("\r\n\r\n"))
	_, length, _ := bytes.Cut(head, []byte("Content-Length: "))
	length, _, _ = bytes.Cut(length, []byte("\r"))
	if size, err := strconv.Atoi(string(length)); !whole || err != nil || len(body) < size {
		return lost
	}
	switch {
	case bytes.HasPrefix(head, []byte("HTTP/1.1 503")):
		return triedAgain
	case bytes.HasPrefix(head, []byte("HTTP/1.1 302")) && s.ticket == "" && bytes.Contains(head, []byte("&ticket=")):
		_, ticket, _ := bytes.Cut(head, []byte("&ticket="))
		ticket, _, _ = bytes.Cut(ticket, []byte("\r"))
		s.ticket = string(ticket)
		return redirected
	case bytes.HasPrefix(head, []byte("HTTP/1.1 200")) && bytes.HasPrefix(body, []byte("d8:complete")) &&
		bytes.Contains(body, []byte("8:intervali")):
		s.trackerID = trackerIDIn(body)
		return acknowledged
	}
	return rejected
}
