package api

import (
	"net/http"
	"net/url"
)

// alertMetrics are those of a node that deploy/alerts.yml needs.
var alertMetrics = []string{
	"lanternhold_announce_seconds",
	"lanternhold_announces_misaddressed_total",
	"lanternhold_backup_finished_timestamp_seconds",
	"lanternhold_backup_lag_seconds",
	"lanternhold_backup_place_lag_seconds",
	"lanternhold_certificate_expiry_timestamp_seconds",
	"lanternhold_certificate_lifetime_seconds",
	"lanternhold_cluster_can_lose_a_zone",
	"lanternhold_cluster_damaged_data_kept",
	"lanternhold_cluster_damaged_stores_total",
	"lanternhold_cluster_differing_shards",
	"lanternhold_cluster_disk_free_bytes",
	"lanternhold_cluster_disk_full",
	"lanternhold_cluster_fully_replicated",
	"lanternhold_cluster_leaderless_shards",
	"lanternhold_cluster_refused_nodes",
	"lanternhold_cluster_scrub_finished_timestamp_seconds",
	"lanternhold_cluster_sick_node",
	"lanternhold_cluster_stopped_replicas",
	"lanternhold_cluster_zones",
	"lanternhold_consumer_position_timestamp_seconds",
	"lanternhold_convictions_paused",
	"lanternhold_finalization_lag_seconds",
	"lanternhold_members_needing_passkey",
	"lanternhold_memory_admission",
	"lanternhold_memory_budget_bytes",
	"lanternhold_memory_needed_bytes",
	"lanternhold_pipeline_failing_steps",
	"lanternhold_pipeline_panics_total",
	"lanternhold_token_expiry_timestamp_seconds",
	"lanternhold_torrents_without_files",
	"lanternhold_tracker_requests_total",
	"lanternhold_webhooks_failing",
	"lanternhold_witness_machines_live",
	"lanternhold_witness_machines_reaching_nobody",
	"lanternhold_witness_machines_unwell",
	"process_start_time_seconds",
}

// metricsFor returns the handler of GET /metrics. A token that this node cannot confirm may have been
// removed, so it is shown only what keeps the alerts going through an outage.
func (s *Service) metricsFor(who *Principal) http.Handler {
	if !who.unconfirmed || who.IsOperator() {
		return s.Metrics
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		narrowed := r.Clone(r.Context())
		narrowed.URL.RawQuery = url.Values{"name[]": alertMetrics}.Encode()
		s.Metrics.ServeHTTP(w, narrowed)
	})
}
