package recording

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// A recording's settings list each erased student by a hash of the class and the ID, so that the list does not keep what was erased.
// The lists of format 1 have the IDs themselves.

// userHashSize is the number of bytes that a list keeps of each SHA-256.
const userHashSize = 12

func getHashPrefix(user class.UserID) string { return fmt.Sprintf("\x00%d/", len(user)) }

func hashUser(id class.ID, user class.UserID) class.UserID {
	hash := sha256.Sum256(fmt.Append(nil, id, "/", user))
	return class.UserID(fmt.Sprintf("%s%x", getHashPrefix(user), hash[:userHashSize]))
}

// IsPlainID reports whether listed, an element of such a list, is an ID from format 1 and not a hash.
func IsPlainID(listed class.UserID) bool { return !strings.HasPrefix(string(listed), "\x00") }

// ListsUser reports whether users, a list in the settings of the class id, has user.
func ListsUser(id class.ID, users []class.UserID, user class.UserID) bool {
	return len(users) > 0 && user != "" && (slices.Contains(users, user) || slices.Contains(users, hashUser(id, user)))
}

// AddUser returns a copy of such a list that has the hash of user once, and not the ID.
func AddUser(id class.ID, users []class.UserID, user class.UserID) []class.UserID {
	hashed := hashUser(id, user)
	others := slices.DeleteFunc(slices.Clone(users), func(listed class.UserID) bool { return listed == user || listed == hashed })
	return append(others, hashed)
}

// epochLimitPrefix starts an element of such a list that applies only up to a log epoch. The epoch, a colon and a hash follow.
const epochLimitPrefix = "\x00through "

// LimitToEpoch returns an element that is hash for the events and voices of the log epochs up to lastEpoch, and matches nobody else.
func LimitToEpoch(hash class.UserID, lastEpoch link.LogEpoch) class.UserID {
	return class.UserID(fmt.Sprintf("%s%d:%s", epochLimitPrefix, lastEpoch, hash))
}

// SelectForEpoch returns the list that applies to the events and voices of epoch.
func SelectForEpoch(users []class.UserID, epoch link.LogEpoch) []class.UserID {
	isLimited := func(listed class.UserID) bool { return strings.HasPrefix(string(listed), epochLimitPrefix) }
	if !slices.ContainsFunc(users, isLimited) {
		return users
	}
	selected := slices.DeleteFunc(slices.Clone(users), isLimited)
	for _, listed := range users {
		limit, hash, _ := strings.Cut(strings.TrimPrefix(string(listed), epochLimitPrefix), ":")
		if lastEpoch, err := strconv.ParseUint(limit, 10, 32); isLimited(listed) && err == nil && uint64(epoch) <= lastEpoch {
			selected = append(selected, class.UserID(hash))
		}
	}
	return selected
}

// IsRedactedSpeaker reports whether such a list has speaker, or a student of whom RedactObject leaves speaker.
func IsRedactedSpeaker(id class.ID, speaker class.UserID, users []class.UserID) bool {
	blanked := string(speaker)
	class.BlankTexts(&blanked)
	if blanked != string(speaker) || speaker == "" {
		return ListsUser(id, users, speaker)
	}
	return slices.ContainsFunc(users, func(listed class.UserID) bool {
		return strings.HasPrefix(string(listed), getHashPrefix(speaker)) || len(listed) == len(speaker) && IsPlainID(listed)
	})
}
