# K35: `student remove CLASS ..` ended the class

Found by an independent, model-run test of the operator's tools.

**Cause.** `url.PathEscape` keeps dots. The gateway redirected `DELETE CLASS/people/..` to `DELETE CLASS`, and the client followed. Likewise the unban of
`.` or of an empty ID removed the student `ban`.

**Fix.** The client escapes a segment of one or two dots, so those students can be removed. The gateway refuses a path with an empty or a dot segment
instead of redirecting it, which protects other clients.

**Cost.** A doubled slash after `/v1` is now an error.

**Test.** `TestUserIDStaysOneSegmentOfThePath`.
