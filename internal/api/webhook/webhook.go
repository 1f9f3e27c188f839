// Package webhook sends one event to one URL, signed as the Standard Webhooks specification says.
package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The formats of a delivery.
const (
	JSON    = "json"
	Discord = "discord"
	Slack   = "slack"
)

const (
	secretPrefix = "whsec_"
	timeout      = 10 * time.Second
	// A chat's message is cut to fit Discord's 2,000 characters, and Slack's 3,000 after escaping.
	chatRunesMax  = 590
	replyBytesMax = 64 << 10
)

// Event is the body of a delivery in the format JSON.
type Event struct {
	// ID is the same in every attempt.
	ID     string         `json:"id"`
	Event  string         `json:"event"`
	AtMs   int64          `json:"at"`
	Actor  string         `json:"actor"`
	Member model.MemberID `json:"member,omitempty"`
	Text   string         `json:"text"`
	// BareText is Text without anything that a member or staff wrote.
	BareText string `json:"-"`
	// Entry is its number in the brief audit log.
	Entry uint64 `json:"-"`
}

// NewSecret makes a secret from random text.
func NewSecret(random string) string {
	key := sha256.Sum256([]byte(random))
	return secretPrefix + base64.StdEncoding.EncodeToString(key[:])
}

// body keeps a chat from reading any of the text as markup, a link or a mention.
func (e *Event) body(format string) any {
	text := fmt.Sprintf("%.*s", chatRunesMax, strings.Map(func(r rune) rune {
		if !unicode.IsGraphic(r) {
			return unicode.ReplacementChar
		}
		return r
	}, e.Text))
	type object = map[string]any
	switch format {
	case Discord:
		// Only a backtick can end a code block.
		return object{"content": "```\n" + strings.ReplaceAll(text, "`", "'") + "\n```", "allowed_mentions": object{"parse": []string{}}}
	case Slack:
		text = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;").Replace(text)
		return object{
			"text": text, "mrkdwn": false, "unfurl_links": false, "unfurl_media": false,
			"blocks": []object{{"type": "section", "text": object{"type": "plain_text", "text": text, "emoji": false}}},
		}
	}
	return e
}

// Refusal is an answer other than 2xx.
type Refusal struct {
	Status     int
	RetryAfter time.Duration
	// Deleted says that the webhook is no more.
	Deleted bool
}

func (r *Refusal) Error() string {
	if r.Deleted {
		return fmt.Sprintf("the receiver answered with status %d, so the webhook has been deleted there; add it again with a new URL", r.Status)
	}
	return fmt.Sprintf("the receiver answered with status %d", r.Status)
}

// AsksToWait reports whether a receiver has asked for fewer requests.
func AsksToWait(err error) bool {
	refusal, refused := errors.AsType[*Refusal](err)
	return refused && (refusal.Status == http.StatusTooManyRequests || refusal.RetryAfter > 0 || refusal.Deleted)
}

// MayBlameText reports whether a receiver may have refused an event for its text.
func MayBlameText(err error) bool {
	refusal, refused := errors.AsType[*Refusal](err)
	return refused && slices.Contains([]int{
		http.StatusBadRequest, http.StatusForbidden, http.StatusNotAcceptable, http.StatusConflict, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity,
	}, refusal.Status)
}

var client = http.Client{
	Timeout: timeout,
	// Each attempt has a connection of its own, so that one which has gone silent costs only that attempt.
	Transport: &http.Transport{
		Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true, DialContext: (&net.Dialer{Timeout: timeout}).DialContext,
		TLSHandshakeTimeout: timeout, MaxResponseHeaderBytes: replyBytesMax,
	},
	// A redirect is a refusal, since following it would turn the POST into a GET, or send the event to another host.
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

var discordRoute = regexp.MustCompile(`^/api(/v[0-9])?/webhooks/`)

// adaptToDiscord asks it to answer only once the message is saved, and by a version of its API whose Retry-After is in seconds.
func adaptToDiscord(target *url.URL) {
	target.Path = discordRoute.ReplaceAllString(target.Path, "/api/v10/webhooks/")
	query := target.Query()
	query.Set("wait", "true")
	target.RawQuery = query.Encode()
}

// retryAfter returns zero if a reply asks for no pause.
func retryAfter(header string) time.Duration {
	if at, err := http.ParseTime(header); err == nil {
		return max(0, time.Until(at))
	}
	pause, _ := time.ParseDuration(header + "s")
	return max(0, pause)
}

// Send makes one attempt. Its error leaves the URL out, because a chat's is a secret.
func Send(ctx context.Context, hook *directory.Webhook, event *Event) error {
	err := send(ctx, hook, event)
	if withURL, has := errors.AsType[*url.Error](err); has {
		return withURL.Err
	}
	return err
}

func send(ctx context.Context, hook *directory.Webhook, event *Event) error {
	body, err := json.Marshal(event.body(hook.Format))
	key, badSecret := base64.StdEncoding.DecodeString(strings.TrimPrefix(hook.Secret, secretPrefix))
	request, badURL := http.NewRequestWithContext(ctx, http.MethodPost, hook.URL, bytes.NewReader(body))
	if err := errors.Join(err, badSecret, badURL); err != nil {
		return err
	}
	if hook.Format == Discord {
		adaptToDiscord(request.URL)
	}
	timestamp, mac := strconv.FormatInt(time.Now().Unix(), 10), hmac.New(sha256.New, key)
	_, _ = fmt.Fprintf(mac, "%s.%s.%s", event.ID, timestamp, body) // a hash never fails
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "Lanternhold")
	request.Header.Set("Webhook-Id", event.ID)
	request.Header.Set("Webhook-Timestamp", timestamp)
	request.Header.Set("Webhook-Signature", "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return &Refusal{response.StatusCode, retryAfter(response.Header.Get("Retry-After")), meansDeleted(hook, event, response)}
	}
	return nil
}
