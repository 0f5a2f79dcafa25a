package store

import (
	"errors"
	"net/http"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
)

// DescribeListError returns the API's error for a failure of Directory.ListEndedClasses with query.
func DescribeListError(err error, query directory.EndedQuery) error {
	if errors.Is(err, floorclient.ErrClassNotFound) {
		return httpapi.NewError(http.StatusNotFound, api.CodeNotFound, `parameter "before" is %d, but no class has that ID`, query.Before)
	}
	return httpapi.NewUnavailableError(err)
}

// FoldedDifferences describes what directory.FoldClassName ignores.
const FoldedDifferences = "letter case, spaces, apostrophes or the form of a character"

func describeMissingClass(name string, running map[string]api.Class) error {
	folded := directory.FoldClassName(name)
	for other := range running {
		if directory.FoldClassName(other) == folded {
			return httpapi.NewError(http.StatusNotFound, api.CodeNotFound,
				"no running class has the name %q; class %q differs from it only in %s", name, other, FoldedDifferences)
		}
	}
	return NewClassNotFoundError(name)
}

// NewStorageFullError returns the 507 error for a write that floor control has no room for.
func NewStorageFullError() error {
	return httpapi.NewError(http.StatusInsufficientStorage, api.CodeRefused,
		"%s, and accepts no new class or slide; end or delete classes, or give the floor nodes more", floorclient.ErrFull)
}

// NewClassNotFoundError returns the 404 error for a name that no running class has.
func NewClassNotFoundError(name string) error {
	return httpapi.NewError(http.StatusNotFound, api.CodeNotFound, "no running class has the name %q", name)
}

// DescribeWriteError returns the API's error for a failed write to the shard of className, or nil for nil.
func DescribeWriteError(className string, err error) error {
	refused, isRefused := errors.AsType[floorclient.RefusedError](err)
	switch {
	case err == nil:
		return nil
	case !isRefused:
		return httpapi.NewUnavailableError(err)
	case refused.Refusal == class.RefusalClassEnded:
		return NewClassNotFoundError(className)
	case refused.Refusal == class.RefusalForbidden:
		return httpapi.NewError(http.StatusForbidden, api.CodeForbidden,
			"a newer teacher's session has replaced this one in class %q", className)
	case refused.Refusal == class.RefusalPageTaken:
		return httpapi.NewError(http.StatusConflict, api.CodePageTaken,
			"is_new is true, but another device has created the page in class %q", className)
	case refused.Refusal == class.RefusalBoardFull:
		return httpapi.NewError(http.StatusConflict, api.CodeRefused,
			"class %q has reached its limit of %d images or %d MiB of slides, replaced ones included", className, class.MaxSlideCount,
			class.MaxTotalSlideSize>>20)
	case refused.Refusal == class.RefusalStorageFull:
		return NewStorageFullError()
	case refused.Refusal == class.RefusalRateLimited:
		return httpapi.NewError(http.StatusTooManyRequests, api.CodeRateLimited,
			"class %q has %d changes that no core has stamped; repeat the request after somebody has joined it", className,
			floor.MaxUnstampedCount)
	default:
		return err
	}
}
