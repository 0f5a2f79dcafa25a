package class

import (
	"slices"
	"strings"
)

// BlankTexts overwrites each text with as many asterisks. The later bytes of its file thus keep their offsets. Spaces would not
// do, because a question without visible text has no valid encoding.
func BlankTexts(texts ...*string) {
	for _, text := range texts {
		*text = strings.Repeat("*", len(*text))
	}
}

// RedactState blanks the slots and the published question of users, and reports whether state had any.
func RedactState(state *State, users ...UserID) (isChanged bool) {
	for index := range state.Stage {
		if slot := &state.Stage[index]; slices.Contains(users, slot.User) {
			BlankTexts((*string)(&slot.User), &slot.Name)
			isChanged = true
		}
	}
	if question := &state.Prompts.Question; slices.Contains(users, question.User) {
		BlankTexts((*string)(&question.User), &question.Name, &question.Text)
		isChanged = true
	}
	return isChanged
}

// RedactEvent is RedactState for an event that the caller owns.
func RedactEvent(event *Event, users ...UserID) (isChanged bool) {
	if slices.Contains(users, event.User) {
		BlankTexts((*string)(&event.User), &event.Name)
		isChanged = true
	}
	if question := event.Question; question != nil && slices.Contains(users, question.User) {
		BlankTexts((*string)(&question.User), &question.Name, &question.Text)
		isChanged = true
	}
	return isChanged
}

// ListUsers returns the fields that RedactState compares, of which some can be empty.
func (s *State) ListUsers() []UserID {
	users := []UserID{s.Prompts.Question.User}
	for index := range s.Stage {
		users = append(users, s.Stage[index].User)
	}
	return users
}

// ListUsers returns the fields that RedactEvent compares, of which some can be empty.
func (e *Event) ListUsers() []UserID {
	if e.Question == nil {
		return []UserID{e.User}
	}
	return []UserID{e.User, e.Question.User}
}
