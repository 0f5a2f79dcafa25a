package recording

import (
	"crypto/sha256"
	"fmt"
	"math"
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

// ListsUser reports whether users, a list in the settings of the class id, has user, also as a dated element.
func ListsUser(id class.ID, users []class.UserID, user class.UserID) bool {
	if len(users) == 0 || user == "" {
		return false
	}
	hashed := hashUser(id, user)
	return slices.ContainsFunc(users, func(listed class.UserID) bool {
		hash, _ := parseElement(listed, datedPrefix)
		return listed == user || hash == hashed
	})
}

// AddUser returns a copy of such a list that has the hash of user once, and not the ID.
func AddUser(id class.ID, users []class.UserID, user class.UserID) []class.UserID {
	hashed := hashUser(id, user)
	others := slices.DeleteFunc(slices.Clone(users), func(listed class.UserID) bool { return listed == user || listed == hashed })
	return append(others, hashed)
}

// These start an element of such a list that has a log epoch. The epoch, a colon and a hash follow.
const (
	epochLimitPrefix = "\x00through "
	datedPrefix      = "\x00erased in "
)

// MaxLogEpoch is at or above every log epoch.
const MaxLogEpoch link.LogEpoch = math.MaxUint32

// LimitToEpoch returns an element that is hash for the events and voices of the log epochs up to lastEpoch, and matches nobody else.
func LimitToEpoch(hash class.UserID, lastEpoch link.LogEpoch) class.UserID {
	return class.UserID(fmt.Sprintf("%s%d:%s", epochLimitPrefix, lastEpoch, hash))
}

// NewDatedElement returns an element that is hash, except for the voices of the log epochs above lastEpoch, and for the events of those
// in which the student has a voice. Any other can have copies of the earlier events, if a restore has made the class run again.
func NewDatedElement(hash class.UserID, lastEpoch link.LogEpoch) class.UserID {
	return class.UserID(fmt.Sprintf("%s%d:%s", datedPrefix, lastEpoch, hash))
}

// parseElement returns listed itself and MaxLogEpoch unless listed has prefix and an epoch.
func parseElement(listed class.UserID, prefix string) (hash class.UserID, lastEpoch link.LogEpoch) {
	if rest, hasPrefix := strings.CutPrefix(string(listed), prefix); hasPrefix {
		number, hash, _ := strings.Cut(rest, ":")
		if epoch, err := strconv.ParseUint(number, 10, 32); err == nil {
			return class.UserID(hash), link.LogEpoch(epoch)
		}
	}
	return listed, MaxLogEpoch
}

// SelectForEpoch returns the list, without epochs, that applies to the voices of epoch. Its students also lose the events of epoch.
func SelectForEpoch(users []class.UserID, epoch link.LogEpoch) (selected []class.UserID) {
	for _, listed := range users {
		hash, lastEpoch := parseElement(listed, epochLimitPrefix)
		if hash == listed {
			hash, lastEpoch = parseElement(listed, datedPrefix)
		}
		if epoch <= lastEpoch {
			selected = append(selected, hash)
		}
	}
	return selected
}

// OmitEarlierErasures returns users without the dated elements whose epoch is below epoch.
func OmitEarlierErasures(users []class.UserID, epoch link.LogEpoch) []class.UserID {
	return slices.DeleteFunc(slices.Clone(users), func(listed class.UserID) bool {
		_, lastEpoch := parseElement(listed, datedPrefix)
		return lastEpoch < epoch
	})
}

// SelectForEvents returns users without the dated elements that spare the events of epoch in the class id.
func (s Summaries) SelectForEvents(id class.ID, users []class.UserID, epoch link.LogEpoch) []class.UserID {
	return slices.DeleteFunc(slices.Clone(users), func(listed class.UserID) bool {
		if hash, lastEpoch := parseElement(listed, datedPrefix); lastEpoch < epoch && s[epoch] != nil {
			for grant := range s[epoch].Voices {
				if hashUser(id, s[epoch].Speakers[grant]) == hash {
					return true
				}
			}
		}
		return false
	})
}

// FindErasureEpoch returns the highest epoch among the dated elements of user in users.
func FindErasureEpoch(id class.ID, users []class.UserID, user class.UserID) (epoch link.LogEpoch, isDated bool) {
	hashed := hashUser(id, user)
	for _, listed := range users {
		if hash, lastEpoch := parseElement(listed, datedPrefix); hash == hashed && hash != listed {
			epoch, isDated = max(epoch, lastEpoch), true
		}
	}
	return epoch, isDated
}

// AddDatedUser is AddUser for a recording that has no log epoch above lastEpoch. lastEpoch is MaxLogEpoch if that is unknown.
func AddDatedUser(id class.ID, users []class.UserID, user class.UserID, lastEpoch link.LogEpoch) []class.UserID {
	if lastEpoch == MaxLogEpoch || ListsUser(id, SelectForEpoch(users, MaxLogEpoch), user) {
		return AddUser(id, users, user)
	} else if epoch, isDated := FindErasureEpoch(id, users, user); isDated && epoch >= lastEpoch {
		return users
	}
	return append(slices.Clip(users), NewDatedElement(hashUser(id, user), lastEpoch))
}

// IsRedactedSpeaker reports whether such a list has speaker, or a student of whom RedactObject leaves speaker.
func IsRedactedSpeaker(id class.ID, speaker class.UserID, users []class.UserID) bool {
	blanked := string(speaker)
	class.BlankTexts(&blanked)
	if blanked != string(speaker) || speaker == "" {
		return ListsUser(id, users, speaker)
	}
	return slices.ContainsFunc(users, func(listed class.UserID) bool {
		return strings.HasPrefix(string(listed), getHashPrefix(speaker)) || len(listed) == len(speaker) && listed[0] != 0
	})
}
