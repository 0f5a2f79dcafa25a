package quizfile

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/quizzes"
)

// scalar is a JSON string without its outer spaces, or the literal of a number or a boolean. null is the zero value.
type scalar struct {
	text     string
	isNumber bool
}

func (s *scalar) UnmarshalJSON(data []byte) error {
	switch data[0] {
	case '{', '[':
		return fmt.Errorf("%.40s is not a text or a number", data)
	case '"', 'n':
		err := json.Unmarshal(data, &s.text)
		if command := findLostCommand(strings.ReplaceAll(s.text, "\r\n", "\n")); command != "" {
			return fmt.Errorf(`%.60s has a single backslash in a formula; JSON requires two, as in \%s`, data, command)
		}
		s.text = strings.TrimSpace(lineEndings.Replace(s.text))
		return err
	default:
		s.text, s.isNumber = string(data), data[0] != 't' && data[0] != 'f'
		return nil
	}
}

// jsonAnswer is one scalar, or an array of them.
type jsonAnswer struct {
	values  []scalar
	isArray bool
}

func (a *jsonAnswer) UnmarshalJSON(data []byte) error {
	a.isArray = data[0] == '['
	if !a.isArray {
		data = fmt.Appendf(nil, "[%s]", data)
	}
	err := json.Unmarshal(data, &a.values)
	a.values = slices.DeleteFunc(a.values, func(value scalar) bool { return value.text == "" })
	return err
}

// jsonQuiz is an api.PreparedQuiz as people write it.
type jsonQuiz struct {
	Kind            scalar     `json:"kind"`
	Text            scalar     `json:"text"`
	Options         []scalar   `json:"options"`
	Correct         jsonAnswer `json:"correct"`
	Tolerance       scalar     `json:"tolerance"`
	Marks           scalar     `json:"marks"`
	Penalty         scalar     `json:"penalty"`
	DurationSeconds scalar     `json:"duration_seconds"`
	Page            scalar     `json:"page"`
}

// decodeStrictly takes valid JSON. A misspelled field is an error, because it could hold a penalty or a tolerance.
func decodeStrictly(text string, target any) error {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(target)
	if mismatch, isMismatch := errors.AsType[*json.UnmarshalTypeError](err); isMismatch {
		return fmt.Errorf("%s has the unexpected type %s", cmp.Or(mismatch.Field, "it"), mismatch.Value)
	}
	return err
}

// parseJSON takes an array of quizzes, or an api.PreparedQuizzes.
func parseJSON(text string) ([]api.PreparedQuiz, error) {
	if invalid, isInvalid := errors.AsType[*json.SyntaxError](json.Unmarshal([]byte(text), new(json.RawMessage))); isInvalid {
		return nil, fmt.Errorf("line %d is not valid JSON: %w", getLineNumber(text, int(invalid.Offset)), invalid)
	}
	if strings.HasPrefix(strings.TrimSpace(text), "[") {
		text = `{"quizzes":` + text + "}"
	}
	var file struct {
		api.PreparedQuizzes
		Quizzes []json.RawMessage `json:"quizzes"`
	}
	if err := decodeStrictly(text, &file); err != nil || file.Quizzes == nil {
		return nil, errors.Join(errors.New(`expected an array of quizzes, or an object that has one as "quizzes"`), err)
	} else if len(file.Quizzes) > quizzes.MaxCount {
		return nil, errTooMany
	}
	list := make([]api.PreparedQuiz, len(file.Quizzes))
	for index, encoded := range file.Quizzes {
		var quiz jsonQuiz
		err := decodeStrictly(string(encoded), &quiz)
		if err == nil {
			list[index], err = quiz.convertQuiz()
		}
		if err != nil {
			return nil, fmt.Errorf("quiz %d: %w", index+1, err)
		}
	}
	return list, nil
}

// parseScaled returns the value of the field name times scale, which must be an integer from minimum to maximum.
func (s scalar) parseScaled(name string, scale, minimum, maximum int64) (int64, error) {
	if s.text == "" {
		return 0, nil
	}
	value, err := parseRational(s.text)
	if scaled := value.Mul(value, big.NewRat(scale, 1)).Num(); err == nil && value.IsInt() && scaled.IsInt64() &&
		scaled.Int64() >= minimum && scaled.Int64() <= maximum {
		return scaled.Int64(), nil
	}
	unit := 1 / float64(scale)
	return 0, fmt.Errorf("%s is %.40q, expected a multiple of %v from %v to %v",
		name, s.text, unit, float64(minimum)*unit, float64(maximum)*unit)
}

func (q *jsonQuiz) getKind() (class.QuizKind, error) {
	switch index := slices.Index(class.QuizKindNames, strings.ToLower(q.Kind.text)); {
	case index >= 0:
		return class.QuizKind(index), nil
	case q.Kind.text != "":
		return 0, fmt.Errorf("kind is %.40q, expected one of %q", q.Kind.text, class.QuizKindNames)
	case len(q.Options) == 0:
		return class.QuizNumeric, nil
	case q.Correct.isArray:
		return class.QuizMultiple, nil
	default:
		return class.QuizSingle, nil
	}
}

func (q *jsonQuiz) convertQuiz() (api.PreparedQuiz, error) {
	const oneMark, maxMarks = int64(class.OneMark), int64(class.MaxMarks)
	kind, kindErr := q.getKind()
	opening := newOpening(kind, q.Text.text)
	// A scored quiz needs marks above 0, because 0 stands for the default.
	marks, marksErr := q.Marks.parseScaled("marks", oneMark, min(int64(opening.Quiz.GetMarks()), 1), maxMarks)
	penalty, penaltyErr := q.Penalty.parseScaled("penalty", oneMark, -maxMarks, maxMarks)
	seconds, secondsErr := q.DurationSeconds.parseScaled("duration_seconds", 1, 0, int64(class.MaxQuizDuration.Seconds()))
	page, pageErr := q.Page.parseScaled("page", 1, 0, class.MaxPageCount-1)
	opening.Quiz.Marks, opening.Quiz.Penalty = class.Marks(marks), class.Marks(max(penalty, -penalty))
	if q.DurationSeconds.text != "" {
		opening.Quiz.Duration = time.Duration(seconds) * time.Second
	}
	for _, option := range q.Options {
		opening.Quiz.Options = append(opening.Quiz.Options, option.text)
	}
	answerErr := q.setAnswer(opening)
	prepared, err := convertOpening(opening)
	if q.Page.text != "" {
		prepared.Page = new(uint16(page))
	}
	return prepared, cmp.Or(kindErr, marksErr, penaltyErr, secondsErr, pageErr, answerErr, err)
}

func (q *jsonQuiz) setAnswer(opening *class.Request) (err error) {
	kind, values := opening.Quiz.Kind, q.Correct.values
	switch {
	case (kind == class.QuizPoll) != (len(values) == 0):
		return errors.New(`expected either a value in "correct", or the kind "poll"`)
	case len(values) > class.MaxOptionCount:
		return fmt.Errorf("correct has %d values, expected at most %d", len(values), class.MaxOptionCount)
	case kind != class.QuizMultiple && len(values) > 1:
		return fmt.Errorf("correct has %d values, expected one for the kind %q", len(values), class.QuizKindNames[kind])
	case kind == class.QuizNumeric:
		return parseNumericAnswer(opening, values[0].text, q.Tolerance.text)
	case q.Tolerance.text != "":
		return errors.New(`tolerance requires the kind "numeric"`)
	case kind == class.QuizPoll:
		return nil
	}
	// Every reply names the kind, and has capital letters in order in one string. So those never stand for a text.
	if choice, err := class.ParseChoice(kind, values[0].text); err == nil && q.Kind.text != "" && !q.Correct.isArray &&
		choice.FormatText() == values[0].text && opening.Quiz.AcceptsChoice(choice) {
		opening.Choice = choice
		return nil
	}
	letters := make([]string, len(values))
	for index, value := range values {
		letters[index], err = value.findLetters(opening.Quiz.Options)
		if err != nil {
			return err
		}
	}
	opening.Choice, err = class.ParseChoice(kind, strings.Join(letters, ""))
	if err != nil {
		return fmt.Errorf(`correct is %.40q, expected the letter, number or text of an option; several require an array`,
			strings.Join(letters, ""))
	}
	return nil
}

// leadingNumberPattern matches the number that an option starts with, also in a formula.
var leadingNumberPattern = regexp.MustCompile(`^[\s$\\(\[+]*(\d+(?:[.,]\d+)?)`)

// startsWithNumber reports whether option starts with the value of the integer numberText, as "$2.0$ m" does for "2".
func startsWithNumber(option, numberText string) bool {
	match := leadingNumberPattern.FindStringSubmatch(option)
	if match == nil {
		return false
	}
	actual, err := class.ParseNumber(match[1])
	expected, _ := class.ParseNumber(numberText)
	return err == nil && actual == expected
}

func newAmbiguousAnswerError(text string, first, second class.Choice) error {
	return fmt.Errorf("correct is %q, which can mean option %s or %s; write the quiz's kind, and the letters as one string",
		text, first.FormatText(), second.FormatText())
}

// findLetters returns the letter of the option that s names by its number from 1 or by its text. Any other text is returned as it is.
func (s scalar) findLetters(options []string) (string, error) {
	letters := s.text
	if number, err := strconv.Atoi(s.text); err == nil && number >= 1 && number <= len(options) {
		letters = class.Choice(number).FormatText()
		hasValue := func(option string) bool { return startsWithNumber(option, s.text) }
		if other := slices.IndexFunc(options, hasValue); other >= 0 && !hasValue(options[number-1]) {
			return "", newAmbiguousAnswerError(s.text, class.Choice(number), class.Choice(other+1))
		}
	} else if err == nil && s.isNumber {
		return "", fmt.Errorf("correct is %d, expected a letter, or a number from 1 to %d", number, len(options))
	}
	index := slices.Index(options, s.text)
	if similar := slices.IndexFunc(options, func(option string) bool { return strings.EqualFold(option, s.text) }); index < 0 &&
		similar >= 0 && len(s.text) > 1 {
		return "", fmt.Errorf("correct is %q, but option %s is %q; write that letter",
			s.text, class.Choice(similar+1).FormatText(), options[similar])
	}
	if index < 0 && s.text != strings.ToUpper(s.text) && s.text != strings.ToLower(s.text) {
		return "", fmt.Errorf("correct is %.40q, expected the text of an option, or letters of one case", s.text)
	} else if index < 0 {
		return letters, nil
	}
	byText := class.Choice(index + 1)
	if named, err := class.ParseChoice(class.QuizSingle, letters); err == nil && int(named) <= len(options) && named != byText {
		return "", newAmbiguousAnswerError(s.text, named, byText)
	}
	return byText.FormatText(), nil
}
