package quizfile

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

var (
	// tagPattern matches a comment, an image, or a tag whose attributes have values. So a comparison such as "a<b and c>d" is none.
	tagPattern = regexp.MustCompile(`(?s)<!--.*?-->|<!\[(if [^\]]*|endif)\]>|<img\s("[^"]*"|[^">])*>|</?[A-Za-z][A-Za-z0-9:]*` +
		`(\s+([\w:-]+\s*=\s*("[^"]*"|'[^']*'|[\w%#.-]+)|hidden|reversed|controls|allowfullscreen|class|style|data-[\w-]+))*\s*/?>`)
	entityPattern            = regexp.MustCompile(`&(\w+|#\w+);`)
	whitespacePattern        = regexp.MustCompile(`\s+`)
	markdownImagePattern     = regexp.MustCompile(`!\[[^\]]*\][(\[]`)
	preformattedStylePattern = regexp.MustCompile(`(?i)white-space[\w-]*\s*:\s*pre`)

	voidElements  = []string{"br", "hr", "wbr", "img", "input", "embed", "source"}
	blockElements = []string{"p", "div", "br", "hr", "h1", "h2", "h3", "h4", "h5", "h6", "blockquote", "pre", "ol", "ul", "li"}
	// inlineElements only change the font.
	inlineElements = strings.Fields("span b strong i em font small big code tt kbd var samp cite wbr o:p a meta")
	// formulaElements maps an element to the start of the formula that replaces it.
	formulaElements = map[string]string{"sup": `\({}^{\text{`, "sub": `\({}_{\text{`, "u": `\(\underline{\text{`}
	texEscaper      = strings.NewReplacer("%", `\%`, "&", `\&`, "#", `\#`, "_", `\_`, "{", `\{`, "}", `\}`)
	romanNumerals   = strings.Fields("i ii iii iv v vi vii viii ix x xi xii xiii xiv xv xvi xvii xviii xix xx")
)

// tag is a match of tagPattern at text[start:end].
type tag struct {
	html.Token
	start, end int
	// style is that of the element, also in its end tag.
	style style
}

// findTags returns the tags of text that are markup. Any other is text, like "<int>", or the "<b>" of "a<b>c", which nothing closes.
func findTags(text string, isHTML bool) []tag {
	var tags []tag
	isMarkup, openIndexes := map[int]bool{}, map[string][]int{}
	for _, bounds := range tagPattern.FindAllStringIndex(text, -1) {
		tokenizer := html.NewTokenizer(strings.NewReader(text[bounds[0]:bounds[1]]))
		tokenizer.Next()
		token, index := tokenizer.Token(), len(tags)
		tags = append(tags, tag{token, bounds[0], bounds[1], parseStyle(&token)})
		switch open := openIndexes[token.Data]; {
		case token.Type == html.CommentToken || token.Type == html.SelfClosingTagToken || slices.Contains(voidElements, token.Data):
			isMarkup[index] = true
		case token.Type == html.StartTagToken:
			openIndexes[token.Data] = append(open, index)
			// HTML lets these omit their end tags.
			isMarkup[index] = token.DataAtom == atom.Li && len(openIndexes["ol"])+len(openIndexes["ul"]) > 0 ||
				(token.DataAtom == atom.P || token.DataAtom == atom.Meta) && isHTML
		case len(open) > 0:
			tags[index].style = tags[open[len(open)-1]].style
			isMarkup[index], isMarkup[open[len(open)-1]], openIndexes[token.Data] = true, true, open[:len(open)-1]
		}
	}
	var markup []tag
	for index, candidate := range tags {
		if isMarkup[index] {
			candidate.Data = cmp.Or(candidate.style.formulaElement, candidate.Data)
			markup = append(markup, candidate)
		}
	}
	return markup
}

// markupWriter collects the plain text of a sequence of texts and tags.
type markupWriter struct {
	output []byte
	// lists holds the open lists, and preDepth counts the open elements that keep white space.
	lists    []list
	preDepth int
	// startsPreformatted is set if the first text lies in such an element, so that its indentation counts.
	startsPreformatted bool
	// formulaElement is the open one of formulaElements, or "".
	formulaElement string
	// blocks holds the open paragraphs and divisions, and fonts the open elements that select a font.
	blocks, fonts []tag
	// firstLineIndentation is the text-indent of a block that has no text yet, in points.
	firstLineIndentation float64
}

type list struct {
	// kind is the attribute "type" of an ordered list, or "" for an unordered one.
	kind       string
	nextNumber int
}

// convertMarkup returns text in format as plain text with TeX. Every format but "plain" can hold HTML.
func convertMarkup(text, format string) (string, error) {
	if format == "plain" {
		return strings.TrimSpace(text), nil
	} else if format == "markdown" && markdownImagePattern.MatchString(text) {
		return "", newUnsupportedError("an image")
	}
	tags, isInFormula := findTags(text, format == "html"), markFormulas(text)
	// Moodle shows the line breaks of its other formats.
	collapsesSpace := format == "html" && len(tags) > 0 && !preformattedStylePattern.MatchString(text)
	var w markupWriter
	position := 0
	for _, next := range append(tags, tag{html.Token{Type: html.CommentToken}, len(text), len(text), style{}}) {
		if err := w.writeText(text[position:next.start], collapsesSpace); err != nil {
			return "", err
		}
		if formulaElements[next.Data] != "" && next.Type != html.CommentToken && isInFormula[next.start] {
			return "", newUnsupportedError("the HTML element <" + next.Data + "> in a formula")
		} else if err := cmp.Or(next.style.err, w.writeTag(&next)); err != nil {
			return "", err
		}
		position = next.end
	}
	text = strings.ReplaceAll(resolveIndentation(string(w.output)), "\u00a0", " ")
	if w.startsPreformatted {
		return strings.TrimLeft(strings.TrimRightFunc(text, unicode.IsSpace), "\n"), nil
	}
	return strings.TrimSpace(text), nil
}

func (w *markupWriter) isAtLineStart() bool {
	return len(w.output) == 0 || w.output[len(w.output)-1] == '\n'
}

func (w *markupWriter) writeText(text string, collapsesSpace bool) error {
	text = entityPattern.ReplaceAllStringFunc(text, decodeEntity)
	if collapsesSpace && w.preDepth == 0 {
		if text = whitespacePattern.ReplaceAllString(text, " "); w.isAtLineStart() || w.output[len(w.output)-1] == ' ' {
			text = strings.TrimPrefix(text, " ")
		}
	} else if w.preDepth == 0 && w.isAtLineStart() {
		// A line break in the source after that of a tag adds no empty line.
		text = strings.TrimPrefix(text, "\n")
	}
	if content := strings.TrimSpace(text); content != "" && len(w.fonts) > 0 && w.fonts[len(w.fonts)-1].style.hasSymbolFont {
		// Word writes its bullets in such fonts.
		if !w.isAtLineStart() || !slices.Contains([]string{"·", "§", "Ø"}, content) {
			return newUnsupportedError("the text " + strconv.Quote(content) + " in a font of symbols")
		}
		text = strings.Replace(text, content, "•", 1)
	}
	w.startsPreformatted = w.startsPreformatted || w.preDepth > 0 && len(bytes.TrimSpace(w.output)) == 0
	if w.formulaElement != "" {
		if strings.ContainsAny(text, "\\$^~\n") {
			return newUnsupportedError("a formula or a line break in the HTML element <" + w.formulaElement + ">")
		}
		text = texEscaper.Replace(text)
	}
	for line := range strings.Lines(text) {
		w.writeIndented(line)
	}
	return nil
}

// writeIndented appends a part of one line, behind the indentation of the open blocks if it starts that line.
func (w *markupWriter) writeIndented(text string) {
	if w.isAtLineStart() && text != "\n" {
		points := w.firstLineIndentation
		for _, block := range w.blocks {
			points += block.style.indentation
		}
		w.output, w.firstLineIndentation = append(w.output, formatIndentation(points)...), 0
	}
	w.output = append(w.output, text...)
}

// trackElement returns open after next, which is the start or the end of an element. A paragraph can lack its end tag.
func trackElement(open []tag, next *tag) []tag {
	last := len(open) - 1
	if last >= 0 && open[last].Data == "p" && slices.Contains(blockElements, next.Data) && next.Data != "br" {
		if open = open[:last]; next.Type == html.EndTagToken && next.Data == "p" {
			return open
		}
	}
	if next.Type == html.StartTagToken {
		return append(open, *next)
	} else if last = len(open) - 1; last >= 0 && next.Type == html.EndTagToken && open[last].Data == next.Data {
		return open[:last]
	}
	return open
}

// decodeEntity keeps an unknown name, of which html.UnescapeString would decode a prefix such as "&not".
func decodeEntity(entity string) string {
	if decoded := html.UnescapeString(entity); decoded == ";" || !strings.HasSuffix(decoded, ";") {
		return decoded
	}
	return entity
}

func getAttribute(token *html.Token, name string) (value string, exists bool) {
	index := slices.IndexFunc(token.Attr, func(attribute html.Attribute) bool { return attribute.Key == name })
	if index < 0 {
		return "", false
	}
	return token.Attr[index].Val, true
}

func checkAttributes(token *html.Token) error {
	for _, attribute := range token.Attr {
		if slices.Contains([]string{"hidden", "reversed", "value", "href"}, attribute.Key) {
			return newUnsupportedError("the HTML attribute " + attribute.Key)
		}
	}
	return nil
}

// writeTag refuses every element that it cannot represent.
func (w *markupWriter) writeTag(next *tag) error {
	token := &next.Token
	name, isEnd := token.Data, token.Type == html.EndTagToken
	if next.style.hasFont {
		w.fonts = trackElement(w.fonts, next)
	}
	if name == "p" || name == "div" {
		w.blocks, w.firstLineIndentation = trackElement(w.blocks, next), 0
		if !isEnd {
			w.firstLineIndentation = next.style.firstLineIndentation
		}
	}
	switch {
	case token.Type == html.CommentToken:
		return nil
	case slices.Contains(inlineElements, name):
	case formulaElements[name] == "" && !slices.Contains(blockElements, name):
		return newUnsupportedError("the HTML element <" + name + ">")
	case isEnd && name == w.formulaElement:
		w.output, w.formulaElement = append(w.output, `}}\)`...), ""
	case w.formulaElement != "":
		return newUnsupportedError("the HTML element <" + name + "> in <" + w.formulaElement + ">")
	case formulaElements[name] == "":
		return cmp.Or(checkAttributes(token), w.writeBlockTag(token, next.style.listKind))
	case token.Type == html.StartTagToken:
		w.writeIndented(formulaElements[name])
		w.formulaElement = name
	}
	return checkAttributes(token)
}

var itemStartPattern = regexp.MustCompile(`^[\x00 ]*(•|\w+\.) $`)

// writeBlockTag takes the list's kind that a style selects, or nil.
func (w *markupWriter) writeBlockTag(token *html.Token, listKind *string) error {
	name, isEnd := token.Data, token.Type == html.EndTagToken
	line := string(w.output[1+strings.LastIndexByte(string(w.output), '\n'):])
	if isItemStart := name != "li" && len(w.lists) > 0 && itemStartPattern.MatchString(line); !isItemStart {
		w.output = []byte(strings.TrimRight(string(w.output), " \u00a0"+indentationMarker))
		if !w.isAtLineStart() || name == "br" && w.preDepth > 0 {
			w.output = append(w.output, '\n')
		}
	}
	switch isList := name == "ol" || name == "ul"; {
	case name == "pre" && isEnd:
		w.preDepth--
	case name == "pre":
		w.preDepth++
	case isList && isEnd:
		w.lists = w.lists[:max(len(w.lists)-1, 0)]
	case name == "ul":
		w.lists = append(w.lists, list{*cmp.Or(listKind, new("")), 1})
	case name == "ol":
		kind, _ := getAttribute(token, "type")
		start, _ := getAttribute(token, "start")
		number, err := strconv.Atoi(cmp.Or(start, "1"))
		if err != nil {
			return newUnsupportedError("a list that starts at " + strconv.Quote(start))
		}
		w.lists = append(w.lists, list{*cmp.Or(listKind, new(cmp.Or(kind, "1"))), number})
	case name == "li" && !isEnd && len(w.lists) > 0:
		current := &w.lists[len(w.lists)-1]
		current.kind = *cmp.Or(listKind, &current.kind)
		marker, err := current.takeMarker()
		w.writeIndented(strings.Repeat("  ", len(w.lists)-1) + marker + " ")
		return err
	}
	return nil
}

// takeMarker returns the bullet or the number of the list's next item.
func (l *list) takeMarker() (marker string, err error) {
	number := l.nextNumber
	l.nextNumber++
	switch kind := strings.ToLower(l.kind); {
	case kind == "":
		return "•", nil
	case kind == "1":
		marker = strconv.Itoa(number)
	case kind == "a" && number >= 1 && number <= 26:
		marker = string(rune('a' + number - 1))
	case kind == "i" && number >= 1 && number <= len(romanNumerals):
		marker = romanNumerals[number-1]
	default:
		return "", newUnsupportedError("item " + strconv.Itoa(number) + " of a list of the type " + strconv.Quote(l.kind))
	}
	if l.kind != strings.ToLower(l.kind) {
		marker = strings.ToUpper(marker)
	}
	return marker + ".", nil
}
