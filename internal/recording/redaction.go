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
		redacted, err = redactEntries(key.Class, object.Data, SelectForEpoch(users, key.LogEpoch))
	case key.Track == TrackViews:
		redacted, err = redactViews(key.Class, object, users)
	}
	if redacted == nil {
		return object, err
	}
	return NewObject(key, redacted), nil
}

// NamesUsersBeyondExclusions reports whether data, of an object of TrackEvents in the class id, names one of users in more than a ban
// or a removal.
func NamesUsersBeyondExclusions(id class.ID, data []byte, users []class.UserID) (bool, error) {
	entries, err := DecodeEntries(data)
	for _, entry := range entries {
		var named []class.UserID
		if entry.Event != nil && !entry.Event.Kind.IsExclusion() {
			named = entry.Event.ListUsers()
		}
		if entry.Checkpoint != nil {
			state, err := class.DecodeState(entry.Checkpoint)
			if err != nil {
				return false, err
			}
			named = append(named, state.ListUsers()...)
		}
		if len(selectListed(id, users, named...)) > 0 {
			return true, nil
		}
	}
	return false, err
}

// selectListed returns those of candidates that users lists.
func selectListed(id class.ID, users []class.UserID, candidates ...class.UserID) []class.UserID {
	return slices.DeleteFunc(candidates, func(user class.UserID) bool { return !ListsUser(id, users, user) })
}

// redactEntries returns nil if data names none of users.
func redactEntries(id class.ID, data []byte, users []class.UserID) ([]byte, error) {
	entries, err := DecodeEntries(data)
	if err != nil {
		return nil, err
	}
	isChanged := false
	for index := range entries {
		entry := &entries[index]
		if entry.Event != nil && class.RedactEvent(entry.Event, selectListed(id, users, entry.Event.ListUsers()...)...) {
			isChanged = true
		}
		if entry.Checkpoint == nil {
			continue
		}
		state, err := class.DecodeState(entry.Checkpoint)
		if err != nil {
			return nil, err
		}
		if class.RedactState(&state, selectListed(id, users, state.ListUsers()...)...) {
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
func redactViews(id class.ID, object Object, users []class.UserID) ([]byte, error) {
	views, err := MergeViews([]Object{object})
	originalCount := len(views)
	maps.DeleteFunc(views, func(_ string, view View) bool { return ListsUser(id, users, view.User) })
	if len(views) == originalCount {
		return nil, err
	}
	return json.Marshal(views)
}
