package frontend

import "net/http"

// serveOtherPath answers a request that is neither an announce nor a scrape.
func (r *request) serveOtherPath() {
	if challenge := r.server.challenge; challenge != nil {
		if answer := challenge(r.exchange.Target); answer != "" {
			r.exchange.Body = append(r.exchange.Body, answer...)
			r.finish(outcomeOK, http.StatusOK)
			return
		}
	}
	r.fail(outcomeMalformed, http.StatusNotFound, "path: must be /PASSKEY/announce or /announce/PASSKEY")
}
