# R93: strangers' bytes reach libraries, and the bridge's port is open

**Found by** the developers, who documented it.

**No promise is broken.** Nothing was changed.

No fault is known in `libssl`, which only an optional build uses, or in the uTP library since [its flood was bounded](utp-flood.md). Neither was fuzzed for this entry.

The manual promises the bridge's `/metrics` and `/healthz` without a key. By a reading of `internal/bridge/monitoring.go`, they give only counts and fixed sentences, and each call ends within 3 s.

**Cost.** None, since nothing was changed.
