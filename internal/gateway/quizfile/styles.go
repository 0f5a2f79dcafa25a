package quizfile

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// This file interprets the inline styles in which Word, Google Docs and browsers' editors express what HTML has elements for.

const (
	// indentationMarker stands for a space of indentation until the common indentation is known. No file contains it.
	indentationMarker = "\x00"
	// pointsPerSpace makes the half inch of a word processor's tab four spaces.
	pointsPerSpace      = 9
	maxIndentationCount = 40
)

var (
	// harmlessStylePattern matches the normalized CSS declarations that a text can lose without a change of its meaning.
	harmlessStylePattern = regexp.MustCompile(`^((font|color|background|text-align|text-indent|margin|padding|line-height|` +
		`letter-spacing|word-|direction|orphans|widows|box-sizing|caret-color|mso-|-|tab-stops|text-wrap|text-autospace|text-justify|` +
		`text-rendering|text-size-adjust|layout-grid|page-break|break-|overflow-wrap|punctuation-wrap|language|cursor|user-select|` +
		`text-decoration-(color|skip|style|thickness))[\w-]*:.*|` +
		`display:(inline|block).*|white-space[\w-]*:(normal|nowrap|pre|pre-wrap|preserve|collapse)|unicode-bidi:(normal|embed|isolate)|` +
		`(text-decoration(-line)?|text-underline|text-transform|text-shadow|vertical-align|float|outline|border[\w-]*):` +
		`(none|initial|inherit|baseline|0|0px)( .*)?|border[\w-]*:\S+ none( .*)?)$`)
	lengthPattern     = regexp.MustCompile(`^(-?[\d.]+)([a-z]*)$`)
	symbolFontPattern = regexp.MustCompile(`(?i)^["']?(symbol|wingdings|webdings|mt extra)\b`)
	// fontSizePattern matches what precedes the family in the shorthand "font".
	fontSizePattern = regexp.MustCompile(`^[^"',]*\d\S* `)
	pointsPerUnit   = map[string]float64{"": 1, "pt": 1, "px": 0.75, "in": 72, "cm": 72 / 2.54, "mm": 7.2 / 2.54, "em": 12, "rem": 12}
	// styleElements maps a declaration to the one of formulaElements that it stands for.
	styleElements = map[string]string{
		"vertical-align:super": "sup", "vertical-align:sub": "sub", "text-decoration:underline": "u", "text-decoration-line:underline": "u",
	}
	// listKinds maps a list-style-type to list.kind.
	listKinds = map[string]string{
		"disc": "", "circle": "", "square": "", "decimal": "1", "lower-alpha": "a", "lower-latin": "a", "upper-alpha": "A",
		"upper-latin": "A", "lower-roman": "i", "upper-roman": "I",
	}
)

// style is what an element's attributes mean for its text.
type style struct {
	// formulaElement is the one of formulaElements that a span stands for, or "".
	formulaElement string
	// indentation and firstLineIndentation are in points.
	indentation, firstLineIndentation float64
	// hasSymbolFont is set for a font that shows other characters than its text has, as Symbol shows "p" as pi.
	hasFont, hasSymbolFont bool
	listKind               *string
	// err names the first declaration that cannot be represented.
	err error
}

func parseStyle(token *html.Token) (parsed style) {
	if face, exists := getAttribute(token, "face"); exists {
		parsed.hasFont, parsed.hasSymbolFont = true, symbolFontPattern.MatchString(face)
	}
	if _, isBookmark := getAttribute(token, "name"); token.DataAtom == atom.A && !isBookmark {
		parsed.err = newUnsupportedError("the HTML element <a>")
	}
	source, _ := getAttribute(token, "style")
	for declaration := range strings.SplitSeq(source, ";") {
		property, value, _ := strings.Cut(strings.ToLower(declaration), ":")
		property, value = strings.TrimSpace(property), strings.Join(strings.Fields(strings.ReplaceAll(value, "!important", "")), " ")
		if property != "" && !parsed.addDeclaration(token.DataAtom, property, value) {
			parsed.err = cmp.Or(parsed.err, newUnsupportedError("the style "+strconv.Quote(strings.TrimSpace(declaration))))
		}
	}
	return parsed
}

// addDeclaration reports whether the declaration is represented or harmless.
func (s *style) addDeclaration(element atom.Atom, property, value string) bool {
	declaration, isBlock := property+":"+value, element == atom.P || element == atom.Div
	switch property {
	case "mso-hide":
		return value == "none"
	case "mso-text-raise":
		return strings.Trim(value, "0.") == "" || strings.Trim(value, "0.") == "pt"
	case "font":
		s.hasFont, s.hasSymbolFont = true, symbolFontPattern.MatchString(fontSizePattern.ReplaceAllString(value, ""))
	case "font-family":
		s.hasFont, s.hasSymbolFont = true, symbolFontPattern.MatchString(value)
	case "list-style-type", "list-style":
		kind, isKnown := listKinds[value]
		s.listKind = &kind
		return isKnown
	case "text-indent":
		return !isBlock || addLength(&s.firstLineIndentation, value)
	case "margin-left", "padding-left", "margin-inline-start", "padding-inline-start":
		return !isBlock || addLength(&s.indentation, value)
	case "margin", "padding":
		if sides := strings.Fields(value); isBlock && len(sides) == 4 {
			return addLength(&s.indentation, sides[3])
		}
	}
	if name := styleElements[declaration]; name != "" && element == atom.Span && cmp.Or(s.formulaElement, name) == name {
		s.formulaElement = name
		return true
	}
	return harmlessStylePattern.MatchString(declaration)
}

// addLength adds the CSS length value to points, and reports whether it knows the unit.
func addLength(points *float64, value string) bool {
	match := lengthPattern.FindStringSubmatch(value)
	if match == nil {
		return value == "auto" || value == "initial" || value == "inherit"
	}
	number, err := strconv.ParseFloat(match[1], 64)
	*points += number * pointsPerUnit[match[2]]
	return err == nil && pointsPerUnit[match[2]] != 0
}

func formatIndentation(points float64) string {
	if !(points > 0) {
		return ""
	}
	return strings.Repeat(indentationMarker, int(min(math.Round(points/pointsPerSpace), maxIndentationCount)))
}

// resolveIndentation removes the indentation that all lines of text share, apart from that of the answers, and writes the rest as spaces.
func resolveIndentation(text string) string {
	lines, commonCount := strings.Split(text, "\n"), maxIndentationCount
	for _, line := range lines {
		if content := strings.TrimLeft(line, indentationMarker); !slices.Contains([]string{"", blank}, strings.TrimSpace(content)) {
			commonCount = min(commonCount, len(line)-len(content))
		}
	}
	for index, line := range lines {
		lines[index] = strings.TrimPrefix(line, strings.Repeat(indentationMarker, commonCount))
	}
	return strings.ReplaceAll(strings.Join(lines, "\n"), indentationMarker, " ")
}
