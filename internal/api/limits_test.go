package api_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// begin sends the start of a request, and returns a function that waits for its status.
func (s site) begin(route, header, body string) (status func() int) {
	s.Helper()
	conn, err := net.Dial("tcp", strings.TrimPrefix(s.URL, "http://"))
	if err != nil {
		s.Fatal(err)
	}
	s.Cleanup(func() { _ = conn.Close() })
	if _, err := fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n%s", route, apitest.Token, header, body); err != nil {
		s.Fatal(err)
	}
	return func() int {
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			s.Fatal(err)
		}
		defer response.Body.Close()
		return response.StatusCode
	}
}

func chunked(body string) string { return fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(body), body) }

func TestSlowAndOversizedRequestsAreCutOff(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	s := start(t)
	const inChunks = "Transfer-Encoding: chunked"
	for want, status := range map[int]func() int{
		200: s.begin("POST /v1/import", inChunks, chunked(strings.Repeat(memberLine(3), 9000))),
		408: s.begin("PATCH /v1/members/1", "Content-Length: 20", "{"),
		413: s.begin("PATCH /v1/members/1", inChunks, chunked(strings.Repeat(" ", 257<<10))),
		415: s.begin("POST /v1/import", "Content-Encoding: gzip\r\nContent-Length: 1", "x"),
		431: s.begin("GET /v1/policy", "Padding: "+strings.Repeat("x", 30<<10), ""),
	} {
		if got := status(); got != want {
			t.Errorf("got %d, want %d", got, want)
		}
	}
}

func TestLargeBodiesDoNotCrowdSmallOnesOut(t *testing.T) {
	s := start(t)
	statuses := make(chan string, 5)
	for range cap(statuses) {
		conn, err := net.Dial("tcp", strings.TrimPrefix(s.URL, "http://"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		go func() {
			_, _ = fmt.Fprintf(conn, "POST /v1/import HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%300000s",
				apitest.Token, api.LinesBytesMax, "") // a failure shows in the status
			line, _ := bufio.NewReader(conn).ReadString('\n')
			statuses <- line
		}()
	}
	if first := <-statuses; !strings.Contains(first, "503") {
		t.Errorf("the fifth of five unfinished imports got %q", first)
	}
	if got := s.begin("POST /v1/import", "Transfer-Encoding: chunked", chunked(memberLine(3)))(); got != 200 {
		t.Errorf("a small import got %d", got)
	}
}

// stall sends the start of a request, and passes the first line of any answer on.
func (s site) stall(start string, answers chan<- string) {
	conn, err := net.Dial("tcp", strings.TrimPrefix(s.URL, "http://"))
	if err != nil {
		s.Fatal(err)
	}
	s.Cleanup(func() { _ = conn.Close() })
	go func() {
		_, _ = fmt.Fprint(conn, start) // a failure shows in the answer
		line, _ := bufio.NewReader(conn).ReadString('\n')
		answers <- line
	}()
}

func TestOneTokensStalledBodiesKeepNoOthersOut(t *testing.T) {
	s := start(t)
	machine, err := s.Client.AddWitnessHost(t.Context(), "w")
	if err != nil {
		t.Fatal(err)
	}
	site := call(s, api.PutToken, api.SiteToken{NameRef: api.NameRef{Name: "site"}, Scopes: []string{"manage"}}).Token
	for path, token := range map[string]string{"/v1/witness/events": machine, "/v1/import": site} {
		answers := make(chan string, 9)
		for range cap(answers) {
			s.stall(fmt.Sprintf("POST %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%300000s", path, token, 32<<20, ""), answers)
		}
		if first := <-answers; !strings.Contains(first, "503") {
			t.Fatalf("%s past its token's share got %q", path, first)
		}
		s.want("POST /v1/import", strings.Repeat(memberLine(3), 9000), 200, "")
	}
}

func TestTooManyValuesAreRefusedBeforeTheyAreParsed(t *testing.T) {
	s := start(t)
	with := func(values int) string {
		return strings.Replace(memberLine(3), "{", `{"more":[`+strings.Repeat("0,", values)+"0],", 1)
	}
	s.want("POST /v1/import", with(100_000), 200, "")
	s.want("POST /v1/import", "\n"+with(500_000), 400, "line 2: a line may have at most 500000 JSON values")
	s.want("POST /v1/import", strings.Repeat(with(100_000), 41), 400, "line 40")
	s.want("POST /v1/freeleech-tokens", `{"tokens":[`+strings.Repeat("{},", 100_000)+"{}]}", 400, "at most 200000 JSON values")
}

func TestAStrangerCanMakeANodeHoldLittle(t *testing.T) {
	s, answers := start(t), make(chan string)
	const form = "POST /console/sign-in HTTP/1.1\r\nHost: node\r\nConnection: close\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: %d\r\n\r\n%s"
	padded := "token=" + apitest.Token + "&padding=" + strings.Repeat("x", 20<<10)
	for request, want := range map[string]string{
		fmt.Sprintf(form, len(padded), padded):                                                                                "401",
		fmt.Sprintf(form, 1000, padded[:1000]):                                                                                "303",
		"GET /healthz HTTP/1.1\r\nHost: node\r\n" + strings.Repeat("a:\n", 2000) + "\r\n":                                     "400",
		"GET /healthz HTTP/1.1\r\nHost: node\r\n" + strings.Repeat("Padding: "+strings.Repeat("x", 100)+"\r\n", 100) + "\r\n": "200",
	} {
		s.stall(request, answers)
		if got := <-answers; !strings.Contains(got, want) {
			t.Errorf("%.150q got %q, and not %s", request, got, want)
		}
	}
}

func TestChunkedBodiesTakeOnlyTheRoomThatTheyNeed(t *testing.T) {
	s, body := start(t), []byte(strings.Repeat(memberLine(3), 9000))
	handler, statuses := s.Service.Server(http.NotFoundHandler()).Handler, make(chan int, 8)
	var senders []*io.PipeWriter
	for range cap(statuses) {
		source, sender := io.Pipe()
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/import", source)
		request.Header.Set("Authorization", "Bearer "+apitest.Token)
		go func() {
			defer source.Close()
			reply := httptest.NewRecorder()
			handler.ServeHTTP(reply, request)
			statuses <- reply.Code
		}()
		_, _ = sender.Write(body) // a refusal shows in the status
		senders = append(senders, sender)
	}
	for _, sender := range senders {
		_ = sender.Close()
		if status := <-statuses; status != http.StatusOK {
			t.Errorf("one of %d uploads at once got %d", len(senders), status)
		}
	}
}
