package class

import (
	"errors"
	"strings"

	"zuhra.academy/classroom/internal/codec"
)

// Choice is an answer to a quiz: the number of an option from 1, a result of SelectOptions, or a result of ParseNumber.
// 0 means none. Equal answers have equal values.
type Choice uint64

const (
	// extensionMarker is neither a Choice nor a count of options. In their position, it announces the fields of disk format 8.
	extensionMarker = MaxOptionCount + 1
	// Ungraded is the QuizResults.Correct of a poll. No answer equals it.
	Ungraded Choice = extensionMarker + 1
	// A selection is selectionBase plus one bit for each option. Numbers start at numberBase.
	selectionBase Choice = 1 << MaxOptionCount
	numberBase           = 2 * selectionBase
)

// ErrOptionLetters is an error of ParseChoice.
var ErrOptionLetters = errors.New("expected the letters of options, such as B or AC")

// SelectOptions returns the answer to a QuizMultiple that selects options, which count from 1. It returns 0 if one is out of range.
func SelectOptions(options ...int) Choice {
	selection := selectionBase
	for _, option := range options {
		if option < 1 || option > MaxOptionCount {
			return 0
		}
		selection |= 1 << (option - 1)
	}
	return selection
}

// IsOption reports whether c is the number of one option.
func (c Choice) IsOption() bool { return c >= 1 && c <= MaxOptionCount }

// IsSelection reports whether c is a result of SelectOptions with at least one option.
func (c Choice) IsSelection() bool { return c > selectionBase && c < numberBase }

// HasOption reports whether c is, or selects, the option with that number from 1 to MaxOptionCount.
func (c Choice) HasOption(option int) bool {
	return c == Choice(option) || c.IsSelection() && c>>(option-1)&1 != 0
}

func (c Choice) isAnswer() bool { return c.IsOption() || c.IsSelection() || c.IsNumber() }

// FormatText returns c as in "B", "AC" or "-9.81". It returns "" for 0 and Ungraded.
func (c Choice) FormatText() (text string) {
	if c.IsNumber() {
		return c.formatNumber()
	}
	for index := range MaxOptionCount {
		if c.HasOption(index + 1) {
			text += string(rune('A' + index))
		}
	}
	return text
}

// ParseChoice is the inverse of FormatText for an answer to a quiz of kind. It also takes lower case, and commas or spaces between letters.
func ParseChoice(kind QuizKind, text string) (Choice, error) {
	if kind == QuizNumeric {
		return ParseNumber(text)
	}
	var options []int
	for _, char := range text {
		if index := strings.IndexRune("ABCDEFabcdef", char); index >= 0 {
			options = append(options, index%MaxOptionCount+1)
		} else if !strings.ContainsRune(",; ", char) {
			return 0, ErrOptionLetters
		}
	}
	switch {
	case kind == QuizMultiple && len(options) > 0:
		return SelectOptions(options...), nil
	case len(options) == 1:
		return Choice(options[0]), nil
	default:
		return 0, ErrOptionLetters
	}
}

// readChoice reads 0, Ungraded or an answer.
func readChoice(reader *codec.Reader) Choice {
	choice := Choice(reader.ReadUint(1 << 63))
	if choice != 0 && choice != Ungraded && !choice.isAnswer() {
		reader.Fail()
	}
	return choice
}

// readExtensionMarker consumes extensionMarker if that is next.
func readExtensionMarker(reader *codec.Reader) bool {
	lookahead := *reader
	isPresent := lookahead.ReadByteValue() == extensionMarker
	if isPresent {
		*reader = lookahead
	}
	return isPresent
}
