package quizfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Moodle's grammar knows no formulas, so it needs every brace, "=", "~", "#" and backslash in one escaped. Teachers type TeX as it is.
// A question is therefore read both ways, and parseQuestion refuses it if the two readings are valid and differ.

// escapedCharacters follow the backslash in GIFT's escapes.
const escapedCharacters = `\~=#{}:n`

var (
	formatPattern = regexp.MustCompile(`(?i)^\s*\[(html|moodle|plain|markdown)\]`)
	// strictStartPattern matches "[plain]", and the title and format with which Moodle's export starts a question.
	strictStartPattern = regexp.MustCompile(`(?is)^\s*((::.*?::)?\s*\[plain\]|::.*?::\[(html|markdown)\])`)
	// referencePattern matches a numeric character reference, whose "#" starts no feedback.
	referencePattern = regexp.MustCompile(`^&#(\d+|[xX][[:xdigit:]]+);`)
	// argumentPattern matches what precedes a brace that opens an argument, apart from an earlier argument of the same command.
	argumentPattern = regexp.MustCompile(`([_^]|\\sqrt\s*\[[^\]]*\]|\\([dtc]?frac|[dt]?binom|sqrt|text[a-z]*|math[a-z]+|boldsymbol|bm|` +
		`(wide)?(hat|tilde)|vec|bar|d*dot|(over|under)(line|brace|set|[a-z]*arrow)|operatorname|begin|end|ce|pu|color|boxed|mbox|` +
		`stackrel|substack|pmod|b?cancel|x(left|right)arrow|hspace|phantom))\s*$`)
	// operatorSpacingPattern and unitSpacingPattern match TeX's medium space beside an operator, and where it can be one before a unit.
	operatorSpacingPattern = regexp.MustCompile(`[+<>-]\\:|\\:[+<>]`)
	unitSpacingPattern     = regexp.MustCompile(`\d\\:\\?[A-Za-z]`)
	// setPattern matches what precedes a brace that TeX is to show.
	setPattern = regexp.MustCompile(`(^|[^\\A-Za-z])[A-Za-z]*$|[^A-Za-z]$|\\(left|[bB]igg?l?|in|notin|cup|cap|setminus|times|to|neq?|` +
		`su[bp]set(eq)?|min|max|sup|inf)$`)
)

// giftText is GIFT source whose escapes are resolved. syntax has the length of text, and "_" in place of each byte that is literal.
type giftText struct{ text, syntax string }

type giftBuilder struct{ text, syntax strings.Builder }

func (b *giftBuilder) addLiteral(literal string) {
	b.text.WriteString(literal)
	b.syntax.WriteString(strings.Repeat("_", len(literal)))
}

// addToken adds the escape, the character reference or the byte that source starts with, and returns its length.
func (b *giftBuilder) addToken(source string) int {
	switch {
	case strings.HasPrefix(source, `\n`):
		b.addLiteral("\n")
		return 2
	case startsWithEscape(source):
		b.addLiteral(source[1:2])
		return 2
	case source[0] == '&' && referencePattern.MatchString(source):
		reference := referencePattern.FindString(source)
		b.addLiteral(reference)
		return len(reference)
	default:
		b.text.WriteByte(source[0])
		b.syntax.WriteByte(source[0])
		return 1
	}
}

func startsWithEscape(source string) bool {
	return len(source) > 1 && source[0] == '\\' && strings.IndexByte(escapedCharacters, source[1]) >= 0
}

// newGIFTText reads source by Moodle's grammar.
func newGIFTText(source string) giftText {
	var b giftBuilder
	for source != "" {
		source = source[b.addToken(source):]
	}
	return giftText{b.text.String(), b.syntax.String()}
}

// newTypedText reads source with each formula as a literal.
func newTypedText(source string, isExported bool) (giftText, error) {
	strict := newGIFTText(source)
	// Only a program or a teacher who knows the grammar doubles backslashes.
	isEscaped := !strings.Contains(strict.syntax, `\`) &&
		(isExported || strictStartPattern.MatchString(source) || hasEscapedCommand(source))
	var b giftBuilder
	for isInAnswers := false; source != ""; {
		if formula := getLeadingFormula(source); isTypedFormula(formula, isInAnswers) {
			literal, err := resolveFormula(formula)
			if isEscaped && !hasBareBrace(formula) {
				literal = newGIFTText(formula).text
			} else if err != nil {
				return giftText{}, err
			}
			b.addLiteral(literal)
			source = source[len(formula):]
			continue
		}
		if source[0] == '{' || source[0] == '}' {
			isInAnswers = source[0] == '{'
		}
		source = source[b.addToken(source):]
	}
	return giftText{b.text.String(), b.syntax.String()}, nil
}

var escapedCommandPattern = regexp.MustCompile(`\\\\([A-Za-z]+|[(\[]|\\[{}])`)

func hasEscapedCommand(source string) bool {
	return slices.ContainsFunc(escapedCommandPattern.FindAllStringSubmatch(source, -1), func(match []string) bool {
		return !leadingWordPattern.MatchString(match[1]) || startsWithCommand(match[1])
	})
}

func hasBareBrace(source string) bool { return strings.ContainsAny(newGIFTText(source).syntax, "{}") }

// isTypedFormula is false for what only lies between two dollar signs, as in "{=$HOME ~$PATH}" or "5$, then {=10$ ~15$}".
func isTypedFormula(formula string, isInAnswers bool) bool {
	syntax, depth := newGIFTText(formula).syntax, 0
	for _, character := range []byte(syntax) {
		switch character {
		case '{':
			depth++
		case '}':
			if depth--; depth < 0 {
				return false
			}
		}
	}
	content := strings.Trim(syntax, "$ ")
	if depth != 0 || content == "" {
		return false
	}
	return !isInAnswers || !strings.Contains(syntax, "\n") && !strings.ContainsAny(content[:1]+content[len(content)-1:], "=~#")
}

// resolveFormula returns a formula in which a backslash can start an escape of GIFT or a command of TeX.
func resolveFormula(formula string) (string, error) {
	hasGroups := hasBareBrace(formula)
	hasRows := strings.Contains(formula, `\begin`)
	isTeX := hasGroups || hasRows
	// An author who escapes colons also escapes the other characters, and puts none beside an operator.
	hasSpacing := hasGroups || strings.ContainsAny(newGIFTText(formula).syntax, "=:") || operatorSpacingPattern.MatchString(formula)
	if !hasSpacing && unitSpacingPattern.MatchString(formula) {
		return "", fmt.Errorf(`formula %.60q has "\:", which can be a colon or a space; write ":" or "\;"`, formula)
	}
	var resolved strings.Builder
	var braces braceReader
	for rest := formula; rest != ""; {
		token, output := resolveToken(rest, hasGroups, isTeX)
		if token == `\:` && hasSpacing {
			output = token
		}
		word := leadingWordPattern.FindString(rest[len(token):])
		if strings.HasPrefix(token, `\\`) && isLineBreakAmbiguous(output, word, isTeX, hasRows) {
			return "", fmt.Errorf(`formula %.60q has "\\%s", which can be a line break or a command; put a space after a line break`,
				formula, word)
		}
		if (token == `\{` || token == `\}`) && !hasGroups {
			output = braces.readBrace(token[1:], resolved.String(), rest[len(token):])
		}
		resolved.WriteString(output)
		rest = rest[len(token):]
	}
	if braces.isAmbiguous || braces.hasArgument && braces.hasSet {
		return "", fmt.Errorf(`formula %.60q has escaped braces that can be shown or not; write a group as "{...}", and shown braces as `+
			`"\lbrace" and "\rbrace"`, formula)
	}
	return resolved.String(), nil
}

// isLineBreakAmbiguous reports whether a doubled backslash before word, which resolveToken has read as output, can also be the other of a
// line break and the start of a command.
func isLineBreakAmbiguous(output, word string, isTeX, hasRows bool) bool {
	if output == `\` {
		return hasRows
	}
	return !isTeX && slices.Contains(numberSetCommands, word)
}

// resolveToken returns the token that a formula's rest starts with, and its meaning as TeX. It leaves an escaped brace as it is.
func resolveToken(rest string, hasGroups, isTeX bool) (token, output string) {
	if !startsWithEscape(rest) {
		return rest[:1], rest[:1]
	}
	token, after := rest[:2], rest[2:]
	precedesBrace := strings.HasPrefix(after, `\{`) || strings.HasPrefix(after, `\}`)
	switch {
	case token == `\\` && (strings.HasPrefix(after, `\\`) || !hasGroups && precedesBrace):
		return rest[:4], `\` + after[1:2]
	case token == `\\` && (startsWithLineFeedCommand(after) || !isTeX && startsWithCommand(after)):
		return token, `\`
	case token == `\n` && !startsWithLineFeedCommand(rest[1:]):
		return token, "\n"
	case token == `\=` || (token == `\~` || token == `\:`) && !hasGroups:
		return token, token[1:]
	default:
		return token, token
	}
}

// braceReader tells the escaped braces of an argument, as in "x^\{2\}", from those of a set, as in "\{1, 2\}".
type braceReader struct {
	// areArguments has one element for each open brace. argumentEnd is the length of the text at the end of the last argument.
	areArguments                     []bool
	argumentEnd                      int
	hasArgument, hasSet, isAmbiguous bool
}

// readBrace returns brace as TeX, given the formula's text before and after it.
func (r *braceReader) readBrace(brace, before, after string) string {
	// No command is longer than this.
	const maxContextLength = 64
	isArgument := false
	if brace == "{" {
		context := strings.TrimRight(before[max(len(before)-maxContextLength, 0):], " ")
		isArgument = argumentPattern.MatchString(context) || r.argumentEnd > 0 && strings.TrimSpace(before[r.argumentEnd:]) == "" ||
			slices.ContainsFunc([]string{`\}^`, `\}_`, `,\}`}, func(group string) bool { return strings.HasPrefix(after, group) })
		r.isAmbiguous = r.isAmbiguous || !isArgument && !setPattern.MatchString(context)
		r.areArguments = append(r.areArguments, isArgument)
	} else if last := len(r.areArguments) - 1; last >= 0 {
		isArgument, r.areArguments = r.areArguments[last], r.areArguments[:last]
		// A group can be the base of a power, and so can a set.
		r.isAmbiguous = r.isAmbiguous || !isArgument && (strings.HasPrefix(after, "^") || strings.HasPrefix(after, "_")) &&
			!strings.Contains(before, ",")
	}
	if !isArgument {
		r.hasSet = true
		return `\` + brace
	}
	r.hasArgument = true
	if brace == "}" {
		r.argumentEnd = len(before) + 1
	}
	return brace
}

func (t giftText) getRange(start, end int) giftText {
	return giftText{t.text[start:end], t.syntax[start:end]}
}

// cutAt is strings.Cut for a separator that is not literal.
func (t giftText) cutAt(separator string) (before, after giftText, isFound bool) {
	index := strings.Index(t.syntax, separator)
	if index < 0 {
		return t, giftText{}, false
	}
	return t.getRange(0, index), t.getRange(index+len(separator), len(t.text)), true
}

// cutPrefix is strings.CutPrefix for a prefix that is not literal, and can follow spaces.
func (t giftText) cutPrefix(prefix string) (after giftText, isFound bool) {
	if before, after, isFound := t.cutAt(prefix); isFound && strings.TrimSpace(before.text) == "" {
		return after, true
	}
	return t, false
}

// cutFormat removes a marker such as "[html]" from text, and returns its name, or inherited without one.
func cutFormat(text, inherited string) (rest, format string) {
	if match := formatPattern.FindStringSubmatch(text); match != nil {
		return text[len(match[0]):], strings.ToLower(match[1])
	}
	return text, inherited
}
