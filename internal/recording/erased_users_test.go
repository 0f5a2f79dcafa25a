package recording

import (
	"fmt"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/class"
)

func TestHashedAndPlainListsSelectTheSameStudents(t *testing.T) {
	plain := []class.UserID{"amina"}
	hashed := AddUser(1, AddUser(1, plain, "amina"), "amina")
	if len(hashed) != 1 || strings.Contains(fmt.Sprint(hashed), "amina") || ListsUser(2, hashed, "amina") {
		t.Errorf("list = %q, expected one hash that only its own class matches", hashed)
	}
	blankedHash := class.UserID(strings.Repeat("*", len(hashed[0])))
	for _, users := range [][]class.UserID{plain, hashed} {
		for speaker, expected := range map[class.UserID]bool{
			"amina": true, "*****": true, "bilal": false, "****": false, "": false, blankedHash: false,
		} {
			if IsRedactedSpeaker(1, speaker, users) != expected {
				t.Errorf("IsRedactedSpeaker(%q, %q) = %v", speaker, users, !expected)
			}
		}
		state := class.State{Index: 1, Stamp: 1}
		invitation := class.Event{Index: 2, Stamp: 2, Kind: class.EventInvite, Slot: 1, User: "amina", Name: "Amina"}
		other := class.Event{Index: 3, Stamp: 3, Kind: class.EventInvite, Slot: 2, User: "bilal", Name: "Bilal"}
		state.Apply(&invitation)
		state.Apply(&other)
		entries := []Entry{
			{Index: 2, Stamp: 2, Event: &invitation}, {Index: 3, Stamp: 3, Event: &other, Checkpoint: class.AppendState(nil, &state)},
		}
		redacted, err := RedactObject(NewObject(Key{Class: 1, Track: TrackEvents}, EncodeEntries(entries)), users)
		if text := string(redacted.Data); err != nil || strings.Contains(text, "mina") || !strings.Contains(text, "Bilal") {
			t.Errorf("with %q the object is %q with the error %v, expected only the other student", users, text, err)
		}
	}
}
