package frontdoor

import (
	"fmt"
	"strings"
	"testing"

	"example.com/hopscotch/deploy"
)

func TestTheShippedSiteTakesEveryRequestThatAGatewayDoes(t *testing.T) {
	site, _ := deploy.Nginx("gateway", nil)
	for _, setting := range []string{"client_max_body_size", "client_body_buffer_size"} {
		if want := fmt.Sprintf("%s %dk;", setting, maxBody>>10); !strings.Contains(site, want) {
			t.Error("it lacks", want)
		}
	}
}
