package httpapi

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
)

// ParseParameter returns an unsigned parameter of the query, or 0 if it is absent.
func ParseParameter(request *http.Request, name string, bitCount int, expected string) (uint64, error) {
	query := request.URL.Query()
	if !query.Has(name) {
		return 0, nil
	}
	text := strings.Join(query[name], ",")
	value, err := strconv.ParseUint(text, 10, bitCount)
	if err != nil {
		return 0, NewError(http.StatusBadRequest, api.CodeInvalidRequest, "parameter %q is %q, expected %s", name, text, expected)
	}
	return value, nil
}

// ParseTime returns a time in the query, or the zero time if it is absent.
func ParseTime(request *http.Request, name string) (time.Time, error) {
	query := request.URL.Query()
	parsed, err := time.Parse(time.RFC3339, query.Get(name))
	if err != nil && query.Has(name) {
		return parsed, NewTimeError(name, query.Get(name))
	}
	return parsed, nil
}

// NewTimeError returns the 400 error for the parameter name, whose text is no valid time.
func NewTimeError(name, text string) error {
	return NewError(http.StatusBadRequest, api.CodeInvalidRequest,
		`parameter %q is %q, expected a time such as 2027-01-09T18:00:00Z, with any "+" as %%2B`, name, text)
}

// ParseSession returns the parameter "session", or 0 if it is absent.
func ParseSession(request *http.Request) (uint64, error) {
	return ParseParameter(request, "session", 64, "the session of a join reply")
}

// ParseUser returns the user ID in the request's path.
func ParseUser(request *http.Request) (class.UserID, error) {
	user := class.UserID(request.PathValue("user"))
	if len(user) > class.MaxUserIDSize {
		return "", NewError(http.StatusBadRequest, api.CodeInvalidRequest, "user ID has %d bytes, expected 1 to %d", len(user),
			class.MaxUserIDSize)
	}
	return user, nil
}

// ParseFlag returns the boolean query parameter name, which is false by default.
func ParseFlag(request *http.Request, name string) (bool, error) {
	text := request.URL.Query().Get(name)
	if request.URL.Query().Has(name) && text != "true" && text != "false" {
		return false, NewError(http.StatusBadRequest, api.CodeInvalidRequest, "parameter %q is %q, expected true or false", name, text)
	}
	return text == "true", nil
}
