package api

import (
	"cmp"
	"net/url"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/webhook"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const urlBytesMax = 2000

// NewWebhook is a webhook to create.
type NewWebhook struct {
	NameRef
	URL    string `json:"url" required:"" secret:"" help:"Where events are posted."`
	Format string `json:"format" placeholder:"json" help:"json, discord or slack."`
}

// WebhookSecret is shown only once.
type WebhookSecret struct {
	Name   string `json:"name"`
	Secret string `json:"secret" help:"The key of the deliveries' signatures, as Standard Webhooks has it."`
}

// WebhookStatus is a webhook without its secrets.
type WebhookStatus struct {
	Name     string `json:"name"`
	Host     string `json:"host" help:"Its URL's. The rest may be a secret."`
	Format   string `json:"format"`
	Behind   uint64 `json:"behind" help:"The entries of the brief audit log that it has yet to go through."`
	Failure  string `json:"failure" help:"Why the last attempt failed, if it did."`
	Deferred int    `json:"deferred" help:"The events that its receiver refuses while it takes others. They are tried again."`
}

// WebhookList is all webhooks.
type WebhookList struct {
	Webhooks []WebhookStatus `json:"webhooks"`
}

// The operations on webhooks.
var (
	ListWebhooks = operation("webhooks.list", "GET /v1/webhooks", ScopeAdmin, "Webhooks, and how their deliveries stand.",
		func(c call, _ *None) (list WebhookList, _ error) {
			hooks, logged := c.Directory.Webhooks()
			for _, hook := range hooks {
				list.Webhooks = append(list.Webhooks, WebhookStatus{
					hook.Name, hostOfURL(hook.URL), hook.Format, logged - min(logged, hook.Delivered), hook.Failure, len(c.Directory.DeferredEvents(hook.Name)),
				})
			}
			return list, nil
		})
	PutWebhook = operation("webhooks.put", "PUT /v1/webhooks/{name}", ScopeAdmin,
		"Have cases, convictions, decisions and repairs posted to a URL. One that replaces another gets a new secret, and the events that are still due.",
		func(c call, r *NewWebhook) (WebhookSecret, error) {
			hook := directory.Webhook{Name: r.Name, URL: r.URL, Format: cmp.Or(r.Format, webhook.JSON), Secret: webhook.NewSecret(c.newToken(""))}
			err := c.needRule(model.OperatorsTools)
			switch {
			case !namePattern.MatchString(r.Name):
				err = errBadName
			case hostOfURL(r.URL) == "" || len(r.URL) > urlBytesMax:
				err = invalid("url", "must be an http:// or https:// URL of at most %d bytes", urlBytesMax)
			case !slices.Contains([]string{webhook.JSON, webhook.Discord, webhook.Slack}, hook.Format):
				err = invalid("format", "must be json, discord or slack")
			case err == nil:
				err = do(c, directory.PutWebhook, &hook)
			}
			return WebhookSecret{r.Name, hook.Secret}, err
		})
	DeleteWebhook = operation("webhooks.delete", "DELETE /v1/webhooks/{name}", ScopeAdmin, "Remove a webhook, and drop the events that are still due.",
		func(c call, r *NameRef) (Done, error) {
			if err := c.needRule(model.OperatorsTools); err != nil {
				return done(err)
			}
			return done(do(c, directory.DeleteWebhook, &directory.Webhook{Name: r.Name}))
		})
	TryWebhook = operation("webhooks.test", "POST /v1/webhooks/{name}/test", ScopeAdmin, "Queue the event test for a webhook.",
		func(c call, r *NameRef) (Done, error) {
			if _, known := c.webhook(r.Name); !known && !c.repeated() {
				return done(fsm.Refuse(fsm.NotFound, "no webhook is named %q", r.Name))
			}
			c.act.Detail = r.Name
			return done(c.note())
		})
)

// hostOfURL returns nothing unless a URL can be posted to.
func hostOfURL(text string) string {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Hostname() == "" || !slices.Contains([]string{"http", "https"}, parsed.Scheme) {
		return ""
	}
	return parsed.Host
}

func (s *Service) webhook(name string) (_ directory.Webhook, known bool) {
	hooks, _ := s.Directory.Webhooks()
	for _, hook := range hooks {
		if hook.Name == name {
			return hook, true
		}
	}
	return directory.Webhook{}, false
}
