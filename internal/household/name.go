package household

import (
	"errors"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

const maxName = 40

var (
	errNoName   = errors.New("give the device a name")
	errLongName = errors.New("a device's name may have 40 characters at most")
	errEncoding = errors.New("that name is not in UTF-8")
)

// Persian words and emoji are spelt with these, so a name keeps them.
const nonJoiner, joiner = '\u200c', '\u200d'

// cleanName drops what cannot be seen, or could command a terminal or turn the text around it.
func cleanName(typed string) (string, error) {
	name := strings.Join(strings.Fields(strings.Map(func(r rune) rune {
		if unicode.IsGraphic(r) || unicode.IsSpace(r) || r == nonJoiner || r == joiner {
			return r
		}
		return -1
	}, norm.NFC.String(typed))), " ")
	switch {
	case !utf8.ValidString(typed):
		return "", errEncoding
	case fold(name) == "":
		return "", errNoName
	case utf8.RuneCountInString(name) > maxName:
		return "", errLongName
	}
	return name, nil
}

// fold makes one text of those that a person takes for the same, whichever keyboard they came from.
func fold(text string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case !unicode.IsGraphic(r) || unicode.In(r, unicode.Space, unicode.Quotation_Mark, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point):
			return -1
		case '۰' <= r && r <= '۹':
			return '0' + r - '۰'
		case '٠' <= r && r <= '٩':
			return '0' + r - '٠'
		case alike[r] != 0:
			return alike[r]
		}
		return unicode.ToLower(r)
	}, norm.NFKC.String(text))
}

// alike has Arabic keyboards' letters for Persian ones, a Russian one that is often left plain, and other scripts' points.
var alike = map[rune]rune{'ي': 'ی', 'ى': 'ی', 'ك': 'ک', 'ё': 'е', 'Ё': 'е', '。': '.', '٫': '.'}
