package recording

import (
	"encoding/json"
	"maps"
	"slices"

	"zuhra.academy/classroom/internal/class"
)

// RedactObject returns object without the IDs, names, questions and views of users. Its path changes only if it had any. The result is
// deterministic, so all recorders arrive at the same objects.
func RedactObject(object Object, users []class.UserID) (Object, error) {
	key, err := ParsePath(object.Path)
	var redacted []byte
	switch {
	case err != nil || len(users) == 0:
	case key.Track == TrackEvents:
		redacted, err = redactEntries(object.Data, users)
	case key.Track == TrackViews:
		redacted, err = redactViews(object, users)
	}
	if redacted == nil {
		return object, err
	}
	return NewObject(key, redacted), nil
}

// IsRedactedSpeaker reports whether speaker is one of users, or what RedactObject leaves of one.
func IsRedactedSpeaker(speaker class.UserID, users []class.UserID) bool {
	return slices.ContainsFunc(users, func(user class.UserID) bool {
		blanked := string(user)
		class.BlankTexts(&blanked)
		return speaker == user || string(speaker) == blanked
	})
}

// redactEntries returns nil if data names none of users.
func redactEntries(data []byte, users []class.UserID) ([]byte, error) {
	entries, err := DecodeEntries(data)
	if err != nil {
		return nil, err
	}
	isChanged := false
	for index := range entries {
		entry := &entries[index]
		if entry.Event != nil && class.RedactEvent(entry.Event, users...) {
			isChanged = true
		}
		if entry.Checkpoint == nil {
			continue
		}
		state, err := class.DecodeState(entry.Checkpoint)
		if err != nil {
			return nil, err
		}
		if class.RedactState(&state, users...) {
			entry.Checkpoint, isChanged = class.AppendState(nil, &state), true
		}
	}
	if !isChanged {
		return nil, nil
	}
	// The result replaces every copy, so it must decode.
	redacted := EncodeEntries(entries)
	if _, err := DecodeEntries(redacted); err != nil {
		return nil, err
	}
	return redacted, nil
}

// redactViews returns nil if object names none of users.
func redactViews(object Object, users []class.UserID) ([]byte, error) {
	views, err := MergeViews([]Object{object})
	originalCount := len(views)
	maps.DeleteFunc(views, func(_ string, view View) bool { return slices.Contains(users, view.User) })
	if len(views) == originalCount {
		return nil, err
	}
	return json.Marshal(views)
}
