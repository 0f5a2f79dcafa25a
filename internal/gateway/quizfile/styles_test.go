package quizfile

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

var moodleEscaper = strings.NewReplacer("=", `\=`, ":", `\:`, "#", `\#`, "~", `\~`, "{", `\{`, "}", `\}`, "\n", `\n`)

func describeExport(markup string) string {
	return describeFile("::Q::[html]" + moodleEscaper.Replace(markup) + "{T}")
}

func TestMarkupOfWordProcessorsKeepsItsMeaning(t *testing.T) {
	const (
		docsParagraph = `<p dir="ltr" style="line-height:1.38;margin-top:0pt;margin-bottom:0pt;">`
		docsSpan      = `<span style="font-size:11pt;font-family:Arial,sans-serif;color:#000000;background-color:transparent;` +
			`font-weight:400;font-variant:normal;text-decoration:none;vertical-align:baseline;white-space:pre;white-space:pre-wrap;">`
		docsItem = `<li dir="ltr" style="list-style-type:%s;font-size:11pt;vertical-align:baseline;white-space:pre;" aria-level="1">` +
			`<p dir="ltr" role="presentation">%s</p></li>`
		wordItem = "<p class=MsoListParagraph style='margin-left:36.0pt;mso-add-space:\nauto;" +
			"text-indent:-18.0pt;mso-list:l0 level1 lfo1'>" +
			`<!--[if !supportLists]--><span style='font-family:%s'><span style='mso-list:Ignore'>%s` +
			`<span style='font:7.0pt "Times New Roman"'>&nbsp;</span></span></span><!--[endif]-->%s<o:p></o:p></p>`
	)
	for _, test := range [][2]string{
		{`<meta charset="utf-8"><b style="font-weight:normal;" id="docs-internal-guid-1">` + docsParagraph + docsSpan +
			`Why?</span></p></b><br class="Apple-interchange-newline">`, "|Why?|"},
		{docsSpan + `x</span>` + docsSpan + `<span style="font-size:0.6em;vertical-align:super;">2</span></span>`, `|x\({}^{\text{2}}\)|`},
		{`H<span style="vertical-align: sub">2</span>O`, `|H\({}_{\text{2}}\)O|`},
		{`Is <span style="text-decoration:underline;-webkit-text-decoration-skip:none;text-decoration-skip-ink:none">not</span>`,
			`|Is \(\underline{\text{not}}\)|`},
		{`a<span style="text-decoration:underline;vertical-align:super">2</span>`, `the style "vertical-align:super" is not`},
		{`$x<span style="vertical-align:super">2</span>$`, "<sup> in a formula"},
		{`<ol style="margin-top:0;padding-inline-start:48px;">` + fmt.Sprintf(docsItem+docsItem, "upper-roman", "a", "upper-roman", "b") +
			`</ol>`, "|I. a\nII. b|"},
		{`<ul>` + fmt.Sprintf(docsItem, "disc", "a") + `</ul><ol style="list-style-type: lower-alpha"><li>b</ol>`, "|• a\na. b|"},
		{`<ol style="list-style-type: lower-greek"><li>b</ol>`, `the style "list-style-type: lower-greek" is not`},
		{`<p>Which?</p>` + fmt.Sprintf(wordItem+wordItem, "Calibri", "1.", "Ice", "Symbol", "·", "Lead"), "|Which?\n  1. Ice\n  • Lead|"},
		{"<p class=MsoNormal style='text-autospace:none;page-break-after:avoid'><a name=\"_Hlk1\"></a><span lang=EN-US " +
			"style='border:none windowtext 1.0pt;padding:0cm;font-family:\n\"Times New Roman\",\nserif'>Why?<o:p></o:p></span></p>",
			"|Why?|"},
		{`<p style="margin-left:.5in">a<br>b</p><p style="margin-left:36pt">c</p>`, "|a\nb\nc|"},
		{`<p>if a:<p style="margin: 0 0 0 1.27cm">b<br><u>c</u><p>d`, "|if a:\n    b\n    \\(\\underline{\\text{c}}\\)\nd|"},
		{`<p>if a:</p><p style="text-indent:36pt">b<br>c</p>`, "|if a:\n    b\nc|"},
		{`<p>a</p><p style="margin-left:10%">b</p>`, `the style "margin-left:10%" is not`},
		{`2<span style="font-family:Symbol">p</span>r`, `the text "p" in a font of symbols is not`},
		{`<font face="Wingdings">à</font> b`, `the text "à" in a font of symbols is not`},
		{`<span style="font-family:Symbolic;mso-fareast-font-family:Symbol">p</span>`, "|p|"},
		{`a<span style="mso-hide:all">b</span>`, `the style "mso-hide:all" is not`},
		{`<span style="border-top:solid 1pt">3</span>`, `the style "border-top:solid 1pt" is not`},
		{`See <a href="https://example.com">this</a>`, "<a> is not"},
	} {
		if actual := describeExport(test[0]); !strings.Contains(actual, test[1]) {
			t.Errorf("markup %q yields %q, expected %q", test[0], actual, test[1])
		}
	}
}

func TestIndentationOfGeneratedProgramsIsKept(t *testing.T) {
	formats := []string{
		`<p style="margin-left:%dpt">x</p>`, `<p style="text-indent: %dpt">x`, `<div style="padding:0 0 0 %dpt"><p>x</p></div>`,
	}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		offset, markup, lines := random.IntN(3), "", []string{}
		for index := range 2 + random.IntN(6) {
			depth := min(index, random.IntN(4))
			markup += fmt.Sprintf(formats[random.IntN(len(formats))], 36*(offset+depth))
			lines = append(lines, strings.Repeat("    ", depth)+"x")
		}
		if actual, expected := describeExport(markup), "|"+strings.Join(lines, "\n")+"|"; !strings.Contains(actual, expected) {
			t.Errorf("seed %d: markup %q yields %q, expected %q", seed, markup, actual, expected)
		}
	}
}

func TestTextFileOfAWordProcessorHasTheTypedQuestions(t *testing.T) {
	expected := describeFile("Q\nor R? {=a ~%-50%b}\n\nS {T}")
	for _, file := range []string{
		"Q\vor R? {=a ~%–50%b}\r\n\fS {T}\r\n",
		"\ufeffQ\r\nor R? {=a ~%−50%b}\r\n________________\r\nS {T}",
		"Q\r\nor R? {=a ~%-50%b}\r\n\r\n________________\r\n\r\n\r\nS {T}\r\n________________",
	} {
		if actual := describeFile(file); actual != expected {
			t.Errorf("file %q yields %q, expected %q", file, actual, expected)
		}
	}
	for file, expected := range map[string]string{
		"Fill\n________________\nin {T}": "|Fill\n________________\nin|", `{\rtf1\ansi Q \{T\}}`: "Rich Text Format",
	} {
		if actual := describeFile(file); !strings.Contains(actual, expected) {
			t.Errorf("file %q yields %q, expected %q", file, actual, expected)
		}
	}
}
