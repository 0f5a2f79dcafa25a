package recording

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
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

// checkElements compares each selection with the definitions of the three kinds of elements.
func checkElements(t *testing.T, user class.UserID, lastEpoch, epoch link.LogEpoch) {
	hash, isCovered := hashUser(1, user), epoch <= lastEpoch
	withVoice, withGrant := Summaries{}, Summaries{}
	withVoice.GetOrCreateSummary(epoch).Speakers[2], withGrant.GetOrCreateSummary(epoch).Speakers[2] = user, user
	withGrant[epoch].Speakers[3] = user + "2"
	withVoice[epoch].Voices[2], withGrant[epoch].Voices[3] = true, true
	// The columns are views, voices, the events of an epoch with the student's voice, and those of one without it.
	for element, expected := range map[class.UserID][4]bool{
		hash:                             {true, true, true, true},
		LimitToEpoch(hash, lastEpoch):    {false, isCovered, isCovered, isCovered},
		NewDatedElement(hash, lastEpoch): {true, isCovered, isCovered, true},
	} {
		users := []class.UserID{element}
		redactsEvents := func(summaries Summaries) bool {
			event := class.Event{Index: 2, Stamp: 2, Kind: class.EventGrant, Slot: 1, User: user}
			data := EncodeEntries([]Entry{{Index: 2, Stamp: 2, Event: &event}})
			object := NewObject(Key{Class: 1, LogEpoch: epoch, Track: TrackEvents}, data)
			redacted, err := RedactObject(object, summaries.SelectForEvents(1, users, epoch))
			return err == nil && redacted.Path != object.Path
		}
		actual := [4]bool{
			ListsUser(1, users, user), ListsUser(1, SelectForEpoch(users, epoch), user), redactsEvents(withVoice), redactsEvents(withGrant),
		}
		if actual != expected || ListsUser(1, append(SelectForEpoch(users, epoch), element), user+"2") {
			t.Errorf("element %q in log epoch %d selects %v, expected %v and no other student", element, epoch, actual, expected)
		}
	}
}

func TestElementsSelectTheirLogEpochs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 200 {
		lastEpoch := link.LogEpoch(random.Uint32() >> random.IntN(33))
		checkElements(t, class.UserID(fmt.Sprint("u:", index)), lastEpoch, lastEpoch+link.LogEpoch(random.IntN(3))-1)
	}
}

func FuzzSelectForEpoch(f *testing.F) {
	for _, listed := range []string{"amina", "5:amina", datedPrefix + "5:hash", epochLimitPrefix + "5:hash", datedPrefix + "-1"} {
		f.Add(listed, uint32(6))
	}
	f.Fuzz(func(t *testing.T, listed string, epoch uint32) {
		users := []class.UserID{class.UserID(listed)}
		selected := SelectForEpoch(users, link.LogEpoch(epoch))
		if len(SelectForEpoch(users, 0)) != 1 || !strings.HasPrefix(listed, "\x00") && !slices.Equal(selected, users) {
			t.Errorf("element %q selects %q in log epoch %d, expected an ID in every epoch and any element in 0", listed, selected, epoch)
		}
	})
}
