# `import --revive` left a torrent deleted whose line had `"deleted": null`

**Found by** the third tester of the operator's tools.

**Cause.** The command took a null for a value, where the manual says that it is like an absent field.

**Fix.** It decodes the field as the server does.

**Test.** `TestReviveWithLinesRevivesOnlyWhatTheyList` in `internal/api/movein`.
