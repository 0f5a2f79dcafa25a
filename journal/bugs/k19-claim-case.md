# K19: a claim `Role` overrode `role`

Found by an independent, model-run comparison of the code with its libraries' source. A signed token with `"role":"student"` and then
`"Role":"admin"` ended another class.

**Cause.** `encoding/json` matches a struct's fields without regard to case, and keeps the last match. That applied to every claim, `exp` and `aud` too.

**Fix.** The claims are decoded into a map, and read by their exact names. `iat` and `jti` were never checked, and are no longer decoded.
`encoding/json/v2` matches exactly, but Go 1.26 has it only as an experiment.

**Cost.** A sign-in that sent only `Role` or `Class`, against the documentation, now gets 401 with the name of the missing claim.

**Test.** `TestClaimNamesAreCaseSensitive`.
