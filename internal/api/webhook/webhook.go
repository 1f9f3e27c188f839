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
	"io"
	"net/http"
	"net/url"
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
}

func (r *Refusal) Error() string {
	return fmt.Sprintf("the receiver answered with status %d", r.Status)
}

// A redirect is a refusal, since following it would turn the POST into a GET, or send the event to another host.
var client = http.Client{Timeout: timeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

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
	_, _ = io.CopyN(io.Discard, response.Body, replyBytesMax) // so that the connection can be used again
	if response.StatusCode/100 != 2 {
		seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16) // zero if there is none
		return &Refusal{response.StatusCode, time.Duration(seconds) * time.Second}
	}
	return nil
}
