package quizfile

import (
	"regexp"
	"strings"

	"golang.org/x/net/html"
)

var (
	// formulaPattern matches the formulas that the page renders (web/src/page/formulas.ts), within one line and without GIFT's escapes.
	// None contains its own opening delimiter, which keeps the search linear.
	formulaPattern = `\\\((?:[^\\\n]|\\[^(\n])*?\\\)|\\\[(?:[^\\\n]|\\[^[\n])*?\\\]|` +
		`\$\$[^$\n]+\$\$|\$[^\s$](?:[^$\n]*[^\s$])?\$\d?`
	literalPattern = regexp.MustCompile(`\\[\\~=#{}:n]|` + formulaPattern)
	escapePattern  = regexp.MustCompile(`\\[\\~=#{}:]`)
	formatPattern  = regexp.MustCompile(`(?i)^\s*\[(html|moodle|plain|markdown)\]`)
	// tagPattern does not match a comparison such as "a<b and c>d".
	tagPattern        = regexp.MustCompile(`(?i)</(p|b|i|u|em|strong|span|div|sub|sup|li|td)>|<br ?/?>|<img |&(\w+|#\d+);`)
	whitespacePattern = regexp.MustCompile(`[\s\x{a0}]+`)
	lineBreakPattern  = regexp.MustCompile(` *\n[ \n]*`)
)

// giftText is GIFT source whose escapes are resolved. syntax has the length of text, and "_" in place of each byte that is literal.
type giftText struct{ text, syntax string }

// newGIFTText also takes a formula as literal, because teachers do not escape the braces and equals signs that they type in one.
func newGIFTText(source string) giftText {
	var text, syntax strings.Builder
	for source != "" {
		match := literalPattern.FindStringIndex(source)
		if match == nil {
			match = []int{len(source), len(source)}
		}
		literal := source[match[0]:match[1]]
		switch {
		case literal == `\n`:
			literal = "\n"
		case strings.HasPrefix(literal, "$") && !strings.HasSuffix(literal, "$"):
			// These are two prices, as in "=$5~$10".
			literal, match[1] = "$", match[0]+1
		case !strings.ContainsAny(escapePattern.ReplaceAllString(literal, ""), "{}="):
			literal = escapePattern.ReplaceAllStringFunc(literal, func(escape string) string { return escape[1:] })
		}
		text.WriteString(source[:match[0]] + literal)
		syntax.WriteString(source[:match[0]] + strings.Repeat("_", len(literal)))
		source = source[match[1]:]
	}
	return giftText{text.String(), syntax.String()}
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

// convertMarkup returns text in format as plain text with TeX. Moodle's own format, which is the default, can hold HTML.
func convertMarkup(text, format string) (string, error) {
	if format == "plain" || !tagPattern.MatchString(text) && (format != "html" || !strings.HasPrefix(strings.TrimSpace(text), "<")) {
		return strings.TrimSpace(text), nil
	}
	var plain strings.Builder
	for tokenizer := html.NewTokenizer(strings.NewReader(text)); tokenizer.Next() != html.ErrorToken; {
		token := tokenizer.Token()
		if token.Type == html.TextToken {
			plain.WriteString(whitespacePattern.ReplaceAllString(token.Data, " "))
			continue
		}
		switch token.Data {
		case "img", "svg", "table", "math", "audio", "video", "iframe", "object", "script", "style":
			return "", newUnsupportedError("the HTML element <" + token.Data + ">")
		case "p", "br", "div", "li":
			plain.WriteByte('\n')
		case "sup", "sub":
			if token.Type == html.EndTagToken {
				plain.WriteString(`}}\)`)
			} else {
				plain.WriteString(`\({}` + map[string]string{"sup": "^", "sub": "_"}[token.Data] + `{\text{`)
			}
		}
	}
	return strings.TrimSpace(lineBreakPattern.ReplaceAllString(plain.String(), "\n")), nil
}
