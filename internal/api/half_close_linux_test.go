package api_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lanternhold/lanternhold/internal/api/apitest"
)

func TestAClientThatOnlyShutsItsSendingSideIsServed(t *testing.T) {
	s := start(t)
	for _, request := range []string{disabling, "GET /v1/members/1/entries HTTP/1.0\r\nAuthorization: Bearer " + apitest.Token + "\r\n\r\n"} {
		conn := s.dial()
		// The cork makes the request and its FIN arrive together.
		raw, err := conn.SyscallConn()
		if err != nil {
			t.Fatal(err)
		}
		if failed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, 1) }); failed != nil || err != nil {
			t.Fatal(failed, err)
		}
		fmt.Fprint(conn, request)
		_ = conn.CloseWrite()
		if reply, _ := io.ReadAll(conn); !strings.Contains(string(reply), " 200 ") {
			t.Errorf("got %q", reply)
		}
	}
	s.want("GET /v1/members/1", "", 200, `"disabled":true`)
}
