# R39: late, vanishing or hidden downloads leave honest upload held (no fix)

**Found by** the tester of the console, and in simulation.

**How it showed.** A leecher's counters stuck for 15 hours, and its seeder got 400 of 1,024 MiB.

**Cause.** An inflater whose honest leecher stalled, and later finished from a web seed, gives the same announces.

**No fix is possible.** [Two attempts](F58-late-download-releases-nothing.md) paid that inflater. A pardon can pay held bytes, and nothing takes paid ones back.

**Test.** `TestKnownBugALateDownloadReleasesNothingOfItsUploaders`. The twins are `TestALateDownloadSendsWhatAStalledOneBesideAnInflaterDoes`, `TestUploadWhoseDownloadWasLostStaysHeld` and `TestAGhostThatBlocksWitnessesSendsWhatAStalledLeecherDoes`.

**Cost.** None, since nothing changed.
