package metrics

import "regexp"

// secrets matches a link, even with a damaged scheme or none, and the login in a proxy's address.
// A link is in base32, or if it is old in base64, where it begins with A.
var secrets = regexp.MustCompile(`(?i:hopscotch[\w-]*|invite|private)[:;]+[/\\]+[^\s"]{8,}|[\w-]*[a-zA-Z2-7]{65,}[\w-]*|[\w-]*A[\w-]{79,}|[^\s"\[]{2,}:[^\s\[]*[^\s\]]@`)

// HideSecrets replaces every link and password in s.
func HideSecrets(s string) string { return secrets.ReplaceAllString(s, "[hidden]") }

// HoldsSecret reports whether s has a link or a password.
func HoldsSecret(s string) bool { return secrets.MatchString(s) }
