package quizzes

import (
	"math"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
)

// choiceColumn holds each student's answer to one quiz. Only a numeric quiz allocates more than one byte for a student.
type choiceColumn struct {
	options roster.Column[uint8]
	numbers roster.Column[class.Choice]
}

func newChoiceColumn(members *roster.Roster) choiceColumn {
	return choiceColumn{roster.NewColumn[uint8](members, nil), roster.NewColumn[class.Choice](members, nil)}
}

func (c *choiceColumn) getChoice(member roster.Index) class.Choice {
	return class.Choice(c.options.Get(member)) | c.numbers.Get(member)
}

// setChoice requires that member has no answer yet.
func (c *choiceColumn) setChoice(member roster.Index, choice class.Choice) {
	if choice > math.MaxUint8 {
		*c.numbers.Modify(member) = choice
	} else if choice != 0 {
		*c.options.Modify(member) = uint8(choice)
	}
}

// takeChoice removes and returns the choice of member, which can be 0.
func (c *choiceColumn) takeChoice(member roster.Index) class.Choice {
	choice := c.getChoice(member)
	if choice > math.MaxUint8 {
		*c.numbers.Modify(member) = 0
	} else if choice != 0 {
		*c.options.Modify(member) = 0
	}
	return choice
}

func (c *choiceColumn) clearChoices() {
	c.options.Clear()
	c.numbers.Clear()
}

// Choices holds one student's answers in the order of the quizzes. It is stored as a byte string if each fits in a byte, and otherwise
// as an array.
type Choices []class.Choice

// MarshalCBOR implements cbor.Marshaler.
func (c Choices) MarshalCBOR() ([]byte, error) {
	var narrowed []byte
	for _, choice := range c {
		if choice > math.MaxUint8 {
			return replicated.Encode([]class.Choice(c)), nil
		}
		narrowed = append(narrowed, byte(choice))
	}
	return replicated.Encode(narrowed), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (c *Choices) UnmarshalCBOR(data []byte) error {
	const majorTypeShift, arrayType = 5, 4
	*c = nil
	if data[0]>>majorTypeShift == arrayType {
		return replicated.Decode(data, (*[]class.Choice)(c))
	}
	var narrowed []byte
	err := replicated.Decode(data, &narrowed)
	for _, choice := range narrowed {
		*c = append(*c, class.Choice(choice))
	}
	return err
}
