# The student with the ID `/` could not be banned

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The API answered 404 to that student's removal, ban and diagnosis.

**Cause.** `http.ServeMux` takes the segment `%2F` for a trailing slash, which no wildcard matches.

**Fix.** Each pattern with a user ID has a second one for that segment. Class names have no slash.

**Cost.** None.

**Tests.** `TestUserIDStaysOneSegmentOfThePath`, `TestPathWithoutAUserIDNamesNoStudent`.
