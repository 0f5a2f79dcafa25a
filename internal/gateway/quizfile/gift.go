package quizfile

import (
	"bytes"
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
	"unicode"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/quizzes"
)

// maxQuestionSize bounds the source of one question, with its markup and feedback.
const maxQuestionSize = 16 << 10

// blank stands for the answers of a missing-word question.
const blank = "_____"

// docsPageBreak is the line that Google Docs saves for a page break or a horizontal line.
const docsPageBreak = "________________"

var (
	errUnsupported       = errors.New("is not supported")
	exportCommentPattern = regexp.MustCompile(`^// question: \d+ +name:`)
	weightPattern        = regexp.MustCompile(`^\s*%([-–−]?\d+(?:[.,]\d+)?)%`)
	weightReplacer       = strings.NewReplacer(",", ".", "–", "-", "−", "-")
	// suffixSignPattern matches a first "#" as in "F# major" and "Apartment#5", and prefixSignPattern one as in "Use #include".
	suffixSignPattern = regexp.MustCompile(`^([^#]*[^#\pL\d°])?[A-G]#[^\p{Lu}\p{Lo}<\[]|^[^#]*[^#\s]#\d+$`)
	prefixSignPattern = regexp.MustCompile(`^[^#]* #[\p{Ll}\d]`)
)

func newUnsupportedError(feature string) error { return fmt.Errorf("%s %w", feature, errUnsupported) }

// block is a run of lines without the comments.
type block struct {
	lineNumber int
	source     string
	// isExported is set if the comment that Moodle's export writes precedes the block.
	isExported bool
}

// splitLines yields each line of text with its number, and without trailing white space. Word saves a line break as a vertical
// tab, which does not count in the numbers.
func splitLines(text string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for index, paragraph := range strings.Split(text, "\n") {
			lines := strings.Split(paragraph, "\v")
			for position, line := range lines {
				line = strings.TrimRightFunc(line, unicode.IsSpace)
				// Two line breaks separate questions only after the answers, because a text can have an empty line.
				isWithinText := line == "" && position > 0 &&
					!strings.HasSuffix(newGIFTText(strings.TrimSpace(lines[position-1])).syntax, "}")
				if isWithinText && position < len(lines)-1 {
					lines[position+1] = lines[position] + "\n" + lines[position+1]
				} else if !isWithinText && !yield(index+1, line) {
					return
				}
			}
		}
	}
}

// splitBlocks ends a block at an empty line, and between a line that ends with the answers and one that starts with a title or a page.
func splitBlocks(text string) (blocks []block) {
	var lines []string
	firstLineNumber, isExported := 0, false
	for lineNumber, line := range splitLines(text + "\n\n") {
		// Word saves a page break as a form feed.
		line, startsPage := strings.CutPrefix(line, "\f")
		content := strings.TrimSpace(line)
		isAfterAnswers := func() bool { return len(lines) > 0 && strings.HasSuffix(newGIFTText(lines[len(lines)-1]).syntax, "}") }
		if content == docsPageBreak && (len(lines) == 0 || isAfterAnswers()) {
			content = ""
		}
		if strings.HasPrefix(content, "//") || strings.HasPrefix(strings.ToUpper(content), "$CATEGORY:") {
			isExported = isExported || len(lines) == 0 && exportCommentPattern.MatchString(content)
			continue
		}
		if len(lines) > 0 && (content == "" || (startsPage || strings.HasPrefix(content, "::")) && isAfterAnswers()) {
			blocks = append(blocks, block{firstLineNumber, strings.Join(lines, "\n"), isExported})
			lines, isExported = nil, false
		}
		if len(lines) == 0 {
			// The export has such a comment before a category too.
			firstLineNumber, isExported = lineNumber, isExported && content != ""
		}
		if content != "" {
			lines = append(lines, line)
		}
	}
	return blocks
}

// splitQuestions yields a block for each question. An empty line separates two, unless it lies within the
// answers, or between a text without answers and answers without a text.
func splitQuestions(text string) iter.Seq[block] {
	return func(yield func(block) bool) {
		for blocks := splitBlocks(text); len(blocks) > 0; {
			sources, depth := []string{blocks[0].source}, getBraceDepth(blocks[0].source)
			for _, next := range blocks[1:] {
				isWithinAnswers := depth > 0 && strings.ContainsAny(strings.TrimSpace(next.source)[:1], "}=~#")
				if !isWithinAnswers && (len(sources) > 1 || !areAnswersOf(next.source, sources[0])) {
					break
				}
				sources, depth = append(sources, next.source), depth+getBraceDepth(next.source)
			}
			if !yield(block{blocks[0].lineNumber, strings.Join(sources, "\n"), blocks[0].isExported}) {
				return
			}
			blocks = blocks[len(sources):]
		}
	}
}

func getBraceDepth(source string) int {
	syntax := newGIFTText(source).syntax
	return strings.Count(syntax, "{") - strings.Count(syntax, "}")
}

func areAnswersOf(source, previousSource string) bool {
	if source = strings.TrimSpace(source); source[0] != '{' || max(len(source), len(previousSource)) > maxQuestionSize {
		return false
	}
	// parseQuestion reports the error.
	previous, _ := newTypedText(previousSource, false)
	return !strings.Contains(previous.syntax, "{") && (getBraceDepth(source) > 0 || strings.HasSuffix(source, "}"))
}

func parseGIFT(text string) (list api.PreparedQuizzes, err error) {
	for question := range splitQuestions(removeMarksFromSyntax(text)) {
		switch quiz, err := parseQuestion(question.source, question.isExported); {
		case max(len(list.Quizzes), len(list.Skipped)) == quizzes.MaxCount:
			return list, errTooMany
		case errors.Is(err, errUnsupported):
			list.Skipped = append(list.Skipped, fmt.Sprintf("line %d: %s", question.lineNumber, err))
		case err != nil:
			return list, fmt.Errorf("question at line %d: %w", question.lineNumber, err)
		default:
			list.Quizzes = append(list.Quizzes, quiz)
		}
	}
	return list, nil
}

// splitQuestion returns the text of a question as plain text, with a blank in place of answers that stand inside it, and those answers.
func splitQuestion(question giftText) (text, format string, answers giftText, err error) {
	var title giftText
	if rest, hasTitle := question.cutPrefix("::"); hasTitle {
		if title, question, hasTitle = rest.cutAt("::"); !hasTitle {
			return "", "", answers, errors.New(`its title lacks the closing "::"`)
		}
	}
	before, rest, hasAnswers := question.cutAt("{")
	answers, after, isClosed := rest.cutAt("}")
	switch {
	case strings.Contains(before.syntax, "}") || hasAnswers && !isClosed:
		return "", "", answers, errors.New(`its answers lack a "{" or a "}"`)
	case !hasAnswers:
		return "", "", answers, newUnsupportedError("a text without answers")
	case strings.ContainsAny(answers.syntax+after.syntax, "{}"):
		return "", "", answers,
			errors.New(`it has a second pair of braces; put an empty line between questions, and write other braces as "\{" and "\}"`)
	}
	text, format = cutFormat(before.text+blank+after.text, "")
	text, err = convertMarkup(text, format)
	if !strings.Contains(after.text, "_") {
		text = strings.TrimSpace(strings.TrimSuffix(text, blank))
	}
	return cmp.Or(text, strings.TrimSpace(title.text)), format, answers, err
}

// parseQuestion reads source with its formulas as literals. It fails if Moodle, which knows no formulas, reads other answers.
func parseQuestion(source string, isExported bool) (quiz api.PreparedQuiz, err error) {
	if len(source) > maxQuestionSize {
		return quiz, newUnsupportedError(fmt.Sprintf("a question of over %d KiB", maxQuestionSize>>10))
	}
	typed, err := newTypedText(source, isExported)
	if err != nil {
		return quiz, err
	} else if strings.Contains(typed.syntax, `\`) && hasWordAfterLineFeed(typed) {
		return quiz, errors.New(`it has single backslashes, and "\n" before a letter, which is a line break; write each backslash as "\\"`)
	}
	quiz, err = convertQuestion(typed)
	strict := newGIFTText(source)
	if _, strictErr := convertQuestion(strict); strictErr == nil && (err != nil || listMarkers(typed) != listMarkers(strict)) {
		return quiz, errors.New(`a "~", "=", "#" or brace in a formula, or between two dollar signs, can be GIFT's or the text's; ` +
			`put a backslash before one of the text, and each option on its own line`)
	} else if err == nil && quiz.Options != nil && !isExported && !strictStartPattern.MatchString(source) {
		err = checkFeedbackMarkers(typed)
	}
	return quiz, err
}

// checkFeedbackMarkers refuses an option of question whose "#" is placed like a symbol of its text: as a suffix, or as a prefix
// while another option has no feedback.
func checkFeedbackMarkers(question giftText) error {
	answers := splitAnswers(cutAnswers(question))
	lacksFeedback := slices.ContainsFunc(answers, func(answer giftAnswer) bool { return !strings.Contains(answer.source.syntax, "#") })
	for _, answer := range answers {
		syntax := strings.TrimSpace(answer.source.syntax)
		if suffixSignPattern.MatchString(syntax) || lacksFeedback && prefixSignPattern.MatchString(syntax) {
			return fmt.Errorf(`option %.40q has a "#" that can be text or start feedback, which %w; `+
				`write "\#" for text, or " # " for feedback`,
				strings.TrimSpace(answer.source.text), errUnsupported)
		}
	}
	return nil
}

// cutAnswers returns the answers of question without its general feedback.
func cutAnswers(question giftText) giftText {
	_, answers, _ := question.cutAt("{")
	answers, _, _ = answers.cutAt("}")
	answers, _, _ = answers.cutAt("####")
	return answers
}

// listMarkers returns the characters that divide the answers of question.
func listMarkers(question giftText) string {
	var markers []byte
	for _, character := range []byte(cutAnswers(question).syntax) {
		// An answer's feedback is dropped, whatever it contains.
		if character == '=' || character == '~' || character == '#' && !bytes.HasSuffix(markers, []byte("#")) {
			markers = append(markers, character)
		}
	}
	return string(markers)
}

// hasWordAfterLineFeed reports whether the escape of a line feed precedes a letter outside the formulas of question.
func hasWordAfterLineFeed(question giftText) bool {
	for index := range len(question.text) - 1 {
		if question.text[index] == '\n' && question.syntax[index] == '_' && unicode.IsLetter(rune(question.syntax[index+1])) {
			return true
		}
	}
	return false
}

func convertQuestion(question giftText) (quiz api.PreparedQuiz, err error) {
	text, format, answers, err := splitQuestion(question)
	if err != nil {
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
	// source includes the feedback.
	source giftText
}

func splitAnswers(source giftText) (answers []giftAnswer) {
	for marker := byte(0); ; {
		end := strings.IndexAny(source.syntax, "=~")
		if end < 0 {
			end = len(source.text)
		}
		body, _, _ := source.getRange(0, end).cutAt("#")
		answer := giftAnswer{marker: marker, text: strings.TrimSpace(body.text), source: source.getRange(0, end)}
		if match := weightPattern.FindStringSubmatch(answer.text); match != nil {
			// The pattern has checked the syntax.
			answer.weight, _ = strconv.ParseFloat(weightReplacer.Replace(match[1]), 64)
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

// checkOption refuses the last of answers if option, its text, has lost a "#" or what distinguishes it from one of earlierOptions.
func checkOption(option string, answers []giftAnswer, earlierOptions []string) error {
	answer := answers[len(answers)-1]
	before, feedback, hasFeedback := answer.source.cutAt("#")
	if hasFeedback && strings.TrimSpace(feedback.text) == "" && strings.HasSuffix(before.text, option) {
		return fmt.Errorf(`option %.40q ends with a "#" that starts no feedback; write "\#" to show it`, option+"#")
	}
	index := slices.Index(earlierOptions, option)
	if index >= 0 && strings.TrimSpace(answers[index].source.text) != strings.TrimSpace(answer.source.text) {
		return fmt.Errorf(`two options are %.40q without their formatting and the feedback after "#"; write "\#" to show a "#"`, option)
	}
	return nil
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
		if err := checkOption(option, answers[:index+1], opening.Quiz.Options); err != nil {
			return err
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
