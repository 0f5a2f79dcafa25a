package quizfile

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/quizzes"
)

// maxQuestionSize bounds the source of one question, with its markup and feedback.
const maxQuestionSize = 16 << 10

var (
	errUnsupported = errors.New("is not supported")
	weightPattern  = regexp.MustCompile(`^\s*%(-?\d+(?:[.,]\d+)?)%`)
)

func newUnsupportedError(feature string) error { return fmt.Errorf("%s %w", feature, errUnsupported) }

// splitQuestions yields the first line number and the source of each question. An empty line separates two, unless answers follow it.
func splitQuestions(text string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		var lines []string
		lineNumber, firstLineNumber, isAfterEmptyLine := 0, 0, false
		for line := range strings.Lines(text) {
			lineNumber++
			switch line = strings.TrimSpace(line); {
			case line == "":
				isAfterEmptyLine = true
				continue
			case strings.HasPrefix(line, "//") || strings.HasPrefix(strings.ToUpper(line), "$CATEGORY:"):
				continue
			case len(lines) == 0:
				firstLineNumber = lineNumber
			case startsQuestion(lines[len(lines)-1], line, isAfterEmptyLine):
				if !yield(firstLineNumber, strings.Join(lines, "\n")) {
					return
				}
				lines, firstLineNumber = nil, lineNumber
			}
			lines, isAfterEmptyLine = append(lines, line), false
		}
		if len(lines) > 0 {
			yield(firstLineNumber, strings.Join(lines, "\n"))
		}
	}
}

func startsQuestion(previous, line string, isAfterEmptyLine bool) bool {
	if strings.HasSuffix(previous, "}") && !strings.HasSuffix(previous, `\}`) {
		return isAfterEmptyLine || strings.HasPrefix(line, "::")
	}
	return isAfterEmptyLine && !strings.ContainsAny(line[:1], "{}=~#")
}

func parseGIFT(text string) (list api.PreparedQuizzes, err error) {
	for lineNumber, source := range splitQuestions(text) {
		switch quiz, err := parseQuestion(source); {
		case max(len(list.Quizzes), len(list.Skipped)) == quizzes.MaxCount:
			return list, errTooMany
		case errors.Is(err, errUnsupported):
			list.Skipped = append(list.Skipped, fmt.Sprintf("line %d: %s", lineNumber, err))
		case err != nil:
			return list, fmt.Errorf("question at line %d: %w", lineNumber, err)
		default:
			list.Quizzes = append(list.Quizzes, quiz)
		}
	}
	return list, nil
}

// splitQuestion returns the text of a question, with a blank in place of answers that stand inside it, and those answers.
func splitQuestion(question giftText) (text string, answers giftText, err error) {
	var title giftText
	if rest, hasTitle := question.cutPrefix("::"); hasTitle {
		if title, question, hasTitle = rest.cutAt("::"); !hasTitle {
			return "", answers, errors.New(`its title lacks the closing "::"`)
		}
	}
	before, rest, hasAnswers := question.cutAt("{")
	answers, after, isClosed := rest.cutAt("}")
	switch {
	case strings.Contains(before.syntax, "}") || hasAnswers && !isClosed:
		err = errors.New(`its answers lack a "{" or a "}"`)
	case !hasAnswers:
		err = newUnsupportedError("a text without answers")
	case strings.ContainsAny(answers.syntax+after.syntax, "{}"):
		err = errors.New(`it has a second pair of braces; put an empty line between questions, and write other braces as "\{" and "\}"`)
	case strings.TrimSpace(tagPattern.ReplaceAllString(after.text, "")) != "":
		text = before.text + "_____" + after.text
	default:
		text = cmp.Or(strings.TrimSpace(before.text), title.text)
	}
	return text, answers, err
}

func parseQuestion(source string) (quiz api.PreparedQuiz, err error) {
	if len(source) > maxQuestionSize {
		return quiz, newUnsupportedError(fmt.Sprintf("a question of over %d KiB", maxQuestionSize>>10))
	}
	text, answers, err := splitQuestion(newGIFTText(source))
	if err != nil {
		return quiz, err
	}
	text, format := cutFormat(text, "")
	if text, err = convertMarkup(text, format); err != nil {
		return quiz, err
	}
	opening := newOpening(class.QuizSingle, text)
	answers, _, _ = answers.cutAt("####")
	verdict, _, _ := answers.cutAt("#")
	truthIndex := slices.Index([]string{"T", "F", "TRUE", "FALSE"}, strings.ToUpper(strings.TrimSpace(verdict.text)))
	switch numbers, isNumeric := answers.cutPrefix("#"); {
	case isNumeric:
		err = parseGIFTNumber(opening, splitAnswers(numbers))
	case truthIndex >= 0:
		opening.Quiz.Options, opening.Choice = []string{"True", "False"}, class.Choice(1+truthIndex%2)
	default:
		err = parseGIFTOptions(opening, splitAnswers(answers), format)
	}
	if err != nil {
		return quiz, err
	}
	return convertOpening(opening)
}

// giftAnswer is one answer without its feedback.
type giftAnswer struct {
	// marker is '=' or '~', or 0 for what precedes the first of those.
	marker byte
	// weight is the percentage of the marks that the answer gains.
	weight float64
	text   string
}

func splitAnswers(source giftText) (answers []giftAnswer) {
	for marker := byte(0); ; {
		end := strings.IndexAny(source.syntax, "=~")
		if end < 0 {
			end = len(source.text)
		}
		body, _, _ := source.getRange(0, end).cutAt("#")
		answer := giftAnswer{marker: marker, text: strings.TrimSpace(body.text)}
		if match := weightPattern.FindStringSubmatch(answer.text); match != nil {
			// The pattern has checked the syntax.
			answer.weight, _ = strconv.ParseFloat(strings.Replace(match[1], ",", ".", 1), 64)
			answer.text = answer.text[len(match[0]):]
		} else if marker != '~' {
			answer.weight = 100
		}
		if marker != 0 || answer.text != "" {
			answers = append(answers, answer)
		}
		if end == len(source.text) {
			return answers
		}
		marker, source = source.text[end], source.getRange(end+1, len(source.text))
	}
}

// parseGIFTNumber takes an answer in the form "9.81", "9.81:0.05" or "9.7..9.9".
func parseGIFTNumber(opening *class.Request, answers []giftAnswer) error {
	answers = slices.DeleteFunc(answers, func(answer giftAnswer) bool { return answer.weight == 0 })
	if len(answers) != 1 || answers[0].weight != 100 {
		return newUnsupportedError("a numeric question without exactly one answer for full marks")
	}
	opening.Quiz.Kind = class.QuizNumeric
	lowText, highText, isRange := strings.Cut(answers[0].text, "..")
	if !isRange {
		correct, tolerance, _ := strings.Cut(answers[0].text, ":")
		return parseNumericAnswer(opening, correct, tolerance)
	}
	low, lowErr := parseRational(lowText)
	high, highErr := parseRational(highText)
	center := new(big.Rat).Add(low, high)
	center.Mul(center, big.NewRat(1, 2))
	return cmp.Or(lowErr, highErr, setNumber(opening, center, high.Sub(high, center)))
}

func parseGIFTOptions(opening *class.Request, answers []giftAnswer, format string) error {
	if !slices.ContainsFunc(answers, func(answer giftAnswer) bool { return answer.marker == '~' }) {
		return newUnsupportedError("an essay, a short answer or a matching question")
	} else if len(answers) > class.MaxOptionCount {
		return newUnsupportedError(fmt.Sprintf("a question with over %d options", class.MaxOptionCount))
	}
	var correctOptions []int
	var totalWeight float64
	var wrongWeights []float64
	for index, answer := range answers {
		option, err := convertMarkup(cutFormat(answer.text, format))
		if err != nil {
			return err
		} else if answer.marker == 0 {
			return fmt.Errorf(`option %.40q does not start with "=" or "~"`, option)
		}
		opening.Quiz.Options = append(opening.Quiz.Options, option)
		if answer.weight > 0 {
			correctOptions, totalWeight = append(correctOptions, index+1), totalWeight+answer.weight
		} else {
			wrongWeights = append(wrongWeights, answer.weight)
		}
	}
	// Teachers round thirds and sixths.
	const maxRoundingError = 4
	switch wrongWeights = slices.Compact(wrongWeights); {
	case len(correctOptions) == 0:
		return errors.New(`no option is correct; start the correct one with "="`)
	case math.Abs(totalWeight-100) > maxRoundingError:
		return newUnsupportedError(fmt.Sprintf(`a total weight of %v%% (partial credit, or an "=" that should be "\=")`, totalWeight))
	case len(correctOptions) > 1 || answers[correctOptions[0]-1].marker == '~':
		opening.Quiz.Kind, opening.Choice = class.QuizMultiple, class.SelectOptions(correctOptions...)
	case len(wrongWeights) > 1:
		return newUnsupportedError("a different penalty for each wrong option")
	default:
		opening.Choice, opening.Quiz.Penalty = class.Choice(correctOptions[0]), class.Marks(math.Round(min(-wrongWeights[0], 1e6)))
	}
	return nil
}
