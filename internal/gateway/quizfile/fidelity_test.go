package quizfile

import (
	"encoding/json"
	"fmt"
	"html"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestImportKeepsTheQuestionOrNamesTheCause(t *testing.T) {
	for _, test := range [][2]string{
		{`If $0<x<1$, which is <b>largest</b>? {=$1/x$ ~$x$}`, "|If $0<x<1$, which is largest?|$1/x$;$x$|A|"},
		{`If $a<b$ and $c>0$, which is <b>not</b> true? {=$ac>bc$ ~$ac<bc$}`, "|If $a<b$ and $c>0$, which is not true?|$ac>bc$;$ac<bc$|"},
		{`Let a<b and b<c.<br>Is a<b>c &deg; &notit; R&D? {T}`, "|Let a<b and b<c.\nIs a<b>c ° &notit; R&D?|"},
		{`Is List<String> in <stdio.h>, or <p>? {=90&#176; ~<b>1</b>}`, "|Is List<String> in <stdio.h>, or <p>?|90°;1|"},
		{`[html]<p>Consider\:</p><ol><li>Ice</li><li><p>Lead</p><ul><li>x</li></ul></li></ol><ol type\="I" start\="3"><li>Cork</ol>{T}`,
			"|Consider:\n1. Ice\n2. Lead\n  • x\nIII. Cork|"},
		{`[html]<h4>Part A</h4>2<pre>for i in r\:\n    x +\= i\nprint(x)</pre>{T}`, "|Part A\n2\nfor i in r:\n    x += i\nprint(x)|"},
		{"if x:\n    y()\nruns? {T}", "|if x:\n    y()\nruns?|"},
		{`<p>The <u>50% word</u> {T}</p>`, `|The \(\underline{\text{50\% word}}\)|`},
		{`0.<span style\="text-decoration\: overline">3</span>? {T}`, `line 1: the style "text-decoration: overline" is not`},
		{`2<sup>2<sup>2</sup></sup>? {T}`, "<sup> in <sup> is not"},
		{`<s>a</s> b? {T}`, "<s> is not"},
		{`[markdown]![a](a.png) {T}`, "an image is not"},
		{`a? {=<b>re</b>cord ~re<b>cord</b>}`, `two options are "record"`},
		{`a? {=Item #1 ~Item #2}`, `two options are "Item"`},
		{`a? {=C# ~Java}`, `option "C#" ends with`},
		{`a? {=F# major ~G major}`, `option "F# major" has a "#" that can`},
		{`a? {=F# Major#Yes ~G major#No}`, `option "F# Major#Yes" has a "#" that can`},
		{`a? {=D7 ~in C#7}`, `option "in C#7" has a "#" that can`},
		{`a? {=Use #include ~Use import}`, `option "Use #include" has a "#" that can`},
		{`a? {=Room #12 ~The hall}`, `option "Room #12" has a "#" that can`},
		{`a? {=Apartment#5 ~House}`, `option "Apartment#5" has a "#" that can`},
		{`a? {=Paris#5 points ~Rome}`, "|Paris;Rome|A|"},
		{`a? {=F\# major ~G major # no}`, "|F# major;G major|A|"},
		{`a? {=A#Right ~B # wrong ~Paris# no ~4#too many ~Rome #No}`, "|A;B;Paris;4;Rome|A|"},
		{`a? {=4 #right ~5 #wrong}`, "|4;5|A|"},
		{"// question: 7  name: Q\n::Q::a? {=A#right ~B}", "|A;B|A|"},
		{`$$\begin{cases}x=1\\nu=2\end{cases}$$ {T}`, "a line break or a command"},
		{`$$\begin{pmatrix}\mu\\\nu\end{pmatrix}$$ {T}`, `|$$\begin{pmatrix}\mu\\\nu\end{pmatrix}$$|`},
		{"\u200fx = 5\u200e? {=\u200fa ~b}", "|\u200fx = 5\u200e?|\u200fa;b|A|"},
		{`[html]a? {=<pre>  *\n ***</pre> ~b}`, "|  *\n ***;b|A|"},
		{`[{"text": "a", "options": ["Na", "K", "Mg", "Al"], "correct": ["Ca"]}]`, `"Ca", expected`},
		{"a\v\v\vb? {T}", "|a\n\n\nb?|"},
		{`<span style\="font\: 12pt Symbol">p</span>? {T}`, "in a font of symbols"},
		{`10<span style\="mso-text-raise\: 4pt">2</span>? {T}`, `the style "mso-text-raise: 4pt" is not`},
		{`a? {=100 °C#right ~90 °C}`, "|100 °C;90 °C|A|"},
		{"Let S be \\{1\\}\v\vIs it finite? {T}", "|Let S be {1}\n\nIs it finite?|"},
		{"Premise\v\nIs it so? {T}", "|Premise\nIs it so?|"},
		{`<span style\="font\: 700 12pt 'Segoe UI Symbol'">p</span>? {T}`, "|p?|"},
		{`Which? {=$HOME ~$PATH ~$USER}`, "|$HOME;$PATH;$USER|A|"},
		{`Which? {=A1 ~A$1 ~$A$1}`, "|A1;A$1;$A$1|A|"},
		{`A pen costs 5$. Two cost {=10$~15$~20$}`, "|A pen costs 5$. Two cost|10$;15$;20$|A|"},
		{`Which? {=$5~m$ ~$6~m$}`, "can be GIFT's or the text's"},
		{`Which? {~$x=1$ ~$y$}`, "can be GIFT's or the text's"},
		{`$\mathbf{F}$ is a force`, "can be GIFT's or the text's"},
		{`Which? {=$5~\mathrm{m}$ ~$x = 2$#as $y=1$}`, `|$5~\mathrm{m}$;$x = 2$|A|`},
		{`If \(v = \frac\{s\}\{t\}\) and $$2^\{x+1\} = 8$$ and $\frac{1}{2} \= y$? {T}`,
			`|If \(v = \frac{s}{t}\) and $$2^{x+1} = 8$$ and $\frac{1}{2} = y$?|`},
		{`Empty? {=$\emptyset$ ~$\{\emptyset\}$ ~$\{0\}$ ~$x \in \{1,2\}$}`, `|$\emptyset$;$\{\emptyset\}$;$\{0\}$;$x \in \{1,2\}$|A|`},
		{`$\{x^\{2\}\}$? {T}`, "escaped braces that can be shown or not"},
		{"$$\n\\begin{matrix}a\\\\b\\end{matrix}\n$$ {T}", "|$$\n\\begin{matrix}a\\\\b\\end{matrix}\n$$|"},
		{`Is C:\temp\new a path? {T}`, `write each backslash as "\\"`},
		{"Water boils at {=100 ~90} degrees.\n\n{=Oxygen ~Helium} burns.\n\n{}", "error: line 5: an essay"},
		{"A description\n\n{=Oxygen ~Helium} burns.", "error: line 1: a text without answers"},
		{`[{"text": "Find $\tan x$.", "correct": 0}]`, `JSON requires two, as in \\tan`},
		{`[{"text": "Is $a \ne b$?", "correct": 0}]`, `as in \\ne`},
		{`[{"text": "$$\nx = 1\n\ty\n$$ costs 5$\nor 6$", "correct": 0}]`, "|$$\nx = 1\n\ty\n$$ costs 5$\nor 6$|"},
		{`[{"text": "a", "options": ["O", "AB", "B", "A"], "correct": "A"}]`, "can mean option A or D"},
		{`[{"text": "a", "options": ["x", "bad", "y", "z"], "correct": ["Bad"]}]`, `option B is "bad"`},
		{`[{"kind": "multiple", "text": "a", "options": ["x", "bad", "y", "z"], "correct": ["Bad"]}]`, `option B is "bad"`},
		{`[{"kind": "multiple", "text": "a", "options": ["AB", "BC", "CD", "DA"], "correct": ["AB", "CD"]}]`, "|AC|"},
		{`[{"kind": "multiple", "text": "a", "options": ["A", "B", "AB", "O"], "correct": ["AB", "O"]}]`, "|CD|"},
		{`[{"kind": "multiple", "text": "a", "options": ["O", "AB", "B", "A"], "correct": ["A"]}]`, "can mean option A or D"},
		{`[{"kind": "single", "text": "a", "options": ["A", "B", "AB", "O"], "correct": "AB"}]`, "|C|"},
		{`::Q::[html]<p>$$\{x+1\}/\{2\}$$ or $$\{10\}^\{-3\}$$</p>{T}`, "|$${x+1}/{2}$$ or $${10}^{-3}$$|"},
		{"// question: 7  name: Q\n::Q::$$2\\{x\\}$$ {T}", "|$$2{x}$$|"},
		{"// question: 0  name: Switch category\n$CATEGORY: a\n\n::R::$\\{0\\}$ {T}", `|$\{0\}$|`},
		{`::Q::[html]<p>$$v \=\nu + at$$</p>{T}`, "|$$v = u + at$$|"},
		{`$$x+y=1\\x-y=2\\ax=3$$ {T}`, `|$$x+y=1\\x-y=2\\ax=3$$|`},
		{`[{"text":"Q","options":[0.5,1.0,2.0,4.0],"correct":2}]`, "can mean option B or C"},
		{`[{"text":"Q","options":["$2$","$3$","$4$ m"],"correct":"3"}]`, "can mean option C or B"},
		{`[{"text":"Q","options":["1 m","2 m","20 m"],"correct":2}]`, "|B|"},
		{`$2x\:+\:1\:=\:5$ or $a\:+\:b$ {T}`, `|$2x\:+\:1\:=\:5$ or $a\:+\:b$|`},
		{`$1\:2$ {T}`, "|$1:2$|"},
		{`$5\:m$ {T}`, "a colon or a space"},
		{`$ x \neq 0 $ {T}`, `|$ x \neq 0 $|`},
		{`$x \neq 0 $ {T}`, "single backslash"},
		{`[{"text":"$ \tan x $","correct":1}]`, "single backslash"},
		{`$$2\\pi$$ {T}`, `|$$2\pi$$|`},
		{`$$V=IR\\R=5$$ {T}`, "a line break or a command"},
		{`[html]<p>for i in r\:<br>&nbsp; &nbsp; x&nbsp;<br>y</p><p>&nbsp;</p>{T}`, "|for i in r:\n    x\ny|"},
		{`[html]<p style\="white-space\: pre-wrap">if a\:<br>    b</p>{T}`, "|if a:\n    b|"},
		{`[html]<p>if a\:</p><p style\="padding-left\: 40px">b</p>{T}`, "|if a:\n   b|"},
		{`[html]<p style\="margin-left\: 0cm; tab-stops\: 36pt; text-wrap-mode\: wrap"><![if !supportLists]>1.<![endif]> a</p>{T}`,
			"|1. a|"},
		{`<span style\="text-decoration-line\: line-through">3</span>? {T}`, `the style "text-decoration-line: line-through" is not`},
		{`[html]Which? <img src\="a.png" alt\="x<3">{T}`, "<img> is not"},
		{`[html]Which? <img src\="a.png" alt data-x>{T}`, "<img> is not"},
	} {
		if actual := describeFile(test[0]); !strings.Contains(actual, test[1]) {
			t.Errorf("file %q yields %q, expected %q", test[0], actual, test[1])
		}
	}
}

// encodeParsedFile returns all quizzes of file as JSON, and the error.
func encodeParsedFile(file string) string {
	list, err := ParseFile([]byte(file), false)
	encoded, _ := json.Marshal(list)
	return fmt.Sprint(string(encoded), err)
}

func TestQuestionWithAnAmbiguousNumberSignCanBeSkipped(t *testing.T) {
	list, err := ParseFile([]byte("a? {=F# major ~G major}\n\nb? {T}"), true)
	if err != nil || len(list.Quizzes) != 1 || len(list.Skipped) != 1 {
		t.Errorf("result = %+v and %v, expected one quiz and one skipped line", list, err)
	}
}

func TestWordsLineBreaksEqualLineFeeds(t *testing.T) {
	lines := []string{"$CATEGORY: a", "// one", "a?", "// the answer is x", "{=x", "~y}", "", "// two", "::t::b? {T}", "::u::c? {F}"}
	expected := encodeParsedFile(strings.Join(lines, "\n"))
	if strings.Count(expected, `"single"`) != 3 {
		t.Fatalf("the file with line feeds yields %q", expected)
	}
	for selection := range 1 << len(lines) {
		file := ""
		for index, line := range lines {
			file += line + []string{"\n", "\v"}[selection>>index&1]
		}
		if actual := encodeParsedFile(file); actual != expected {
			t.Fatalf("file %q yields %q, expected %q", file, actual, expected)
		}
	}
}

// Editors of right-to-left text put invisible direction marks around punctuation. Each "·" stands for such a position.
func TestDirectionMarksBesideTheSyntaxChangeNoQuestion(t *testing.T) {
	const template = "·$CATEGORY: a\n·\n·// note\n·::t::·[html]<b>a</b>? {·\n·~·%·50·%x\n·~·%50%y\n·~z\n·}·\n·\n" +
		"·::u::b? {·T·}·\n·::v::c? {·#·5·}\n"
	expected := encodeParsedFile(strings.ReplaceAll(template, "·", ""))
	marks := []string{"", "\u200e", "\u200f", "\u061c", "\u202b", "\u2069"}
	if !strings.Contains(expected, `"AB"`) || !strings.Contains(expected, `"numeric"`) {
		t.Fatalf("the file without marks yields %q", expected)
	}
	for seed := range uint64(500) {
		random, file := rand.New(rand.NewPCG(seed, 2)), template
		for strings.Contains(file, "·") {
			file = strings.Replace(file, "·", marks[random.IntN(len(marks))], 1)
		}
		if actual := encodeParsedFile(file); actual != expected {
			t.Fatalf("seed %d: file %q yields %q, expected %q", seed, file, actual, expected)
		}
	}
}

// generateText returns words and formulas as teachers write them. Its first word is id.
func generateText(random *rand.Rand, id string) string {
	words := []string{"a<b", "c>d", "<", "50%", "R&D", "<int>", "я", "(i)", "5$", "$5"}
	terms := []string{
		"x", "0<x<1", "a>b", "= 2", `\frac{a}{b}`, `x^{2}`, `\in \{1,2\}`, `\nu`, `\ne`, `\tan x`, `\to`, `\sqrt[3]{y}`, `\text{m}`, "1:2",
		`\left\{x\right\}`, `\begin{cases}a\\b\end{cases}`, `\beta`, `\rho`,
	}
	parts, hasPrice := []string{id}, false
	for range random.IntN(4) {
		if word := words[random.IntN(len(words))]; random.IntN(2) == 0 {
			// The page pairs a price's sign with a later one.
			hasPrice = hasPrice || strings.Contains(word, "$")
			parts = append(parts, word)
			continue
		}
		formula := "y"
		for range 1 + random.IntN(3) {
			formula += " " + terms[random.IntN(len(terms))]
		}
		delimiters := [][2]string{{`\(`, `\)`}, {`\[`, `\]`}, {"$", "$"}, {"$$", "$$"}}[random.IntN(4)]
		if !hasPrice {
			parts = append(parts, delimiters[0]+formula+delimiters[1])
		}
	}
	return strings.Join(parts, " ")
}

func TestGeneratedQuizzesSurviveEveryWayOfWritingThem(t *testing.T) {
	moodle := strings.NewReplacer(`\`, `\\`, "~", `\~`, "=", `\=`, "#", `\#`, "{", `\{`, "}", `\}`, ":", `\:`)
	// The documentation of GIFT lists these escapes, and no doubled backslash.
	manual := strings.NewReplacer(`\{`, `\\\{`, `\}`, `\\\}`, `\\`, `\\\\`, "=", `\=`, "{", `\{`, "}", `\}`, ":", `\:`)
	encodeJSON := func(text string) string {
		encoded, _ := json.Marshal(text)
		return string(encoded)
	}
	for _, form := range []struct {
		name, template string
		encode         func(string) string
		// maxRefusalShare is above 0 for a form that can be ambiguous or wrong.
		maxRefusalShare float64
	}{
		{"typed", "%s {\n~%s\n=%s\n}", func(text string) string { return text }, 0},
		{"typed on one line", "%s {~%s =%s}", func(text string) string { return text }, 0.05},
		{"typed with bold words", "%s {\n~%s\n=%s\n}", func(text string) string { return "<b>" + text[:1] + "</b>" + text[1:] }, 0},
		{"escaped by hand", "%s {\n~%s\n=%s\n}", manual.Replace, 0.01},
		{"exported", "::t::%s{\n\t~%s\n\t=%s\n}", moodle.Replace, 0},
		{"exported as HTML", "::t::[html]%s{\n\t~%s\n\t=%s\n}",
			func(text string) string { return moodle.Replace("<p>" + html.EscapeString(text) + "</p>") }, 0},
		{"JSON", `[{"text": %s, "options": [%s, %s], "correct": "B"}]`, encodeJSON, 0},
		{"JSON with single backslashes", `[{"text": "%s", "options": ["%s", "%s"], "correct": "B"}]`,
			func(text string) string { return strings.ReplaceAll(text, `\\`, `\\\\`) }, 1},
	} {
		const seedCount = 2000
		refusals := []string{}
		for seed := range uint64(seedCount) {
			random := rand.New(rand.NewPCG(seed, 1))
			text, wrong, right := generateText(random, "Q"), generateText(random, "W"), generateText(random, "R")
			file := fmt.Sprintf(form.template, form.encode(text), form.encode(wrong), form.encode(right))
			if actual := describeFile(file); strings.HasPrefix(actual, "error: ") {
				refusals = append(refusals, file+"\n"+actual)
			} else if expected := fmt.Sprintf("single|%s|%s;%s|B|.", text, wrong, right); actual != expected {
				t.Errorf("%s, seed %d: file\n%s\nyields\n%s\nexpected\n%s", form.name, seed, file, actual, expected)
				break
			}
		}
		if float64(len(refusals)) > form.maxRefusalShare*seedCount {
			t.Errorf("%s: %d of %d files are refused, such as\n%s", form.name, len(refusals), seedCount, refusals[0])
		}
	}
}
