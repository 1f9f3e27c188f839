# A misspelt field in a list of tokens granted one for good

**Found by** the tester of the API and the commands.

**How it showed.** `expires` for `expires_at` in `POST /v1/freeleech-tokens` made a token with no end, and `removed` granted one.

**Cause.** Only the outer object was checked for unknown fields.

**Fix.** Every route refuses unknown fields at any depth. The search for the same mistake found that a repeated JSON member kept its last value and a repeated query parameter its first. Both are refused.

**Cost.** A JSON body is scanned once more.

**Test.** `TestInputThatCouldBeMisreadChangesNothing` in `internal/api`.
