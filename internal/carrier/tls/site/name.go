package site

import (
	"math/rand/v2"
	"strings"
)

// madeUpName returns a name such as people give a server of their own. Nothing ever looks it up.
func madeUpName(r *rand.Rand) string {
	pick := func(choices string) string {
		all := strings.Split(choices, ",")
		return all[r.IntN(len(all))]
	}
	name := pick(",,,www.,www.,app.,api.,chat.,cloud.,dev.,files.,git.,home.,live.,media.,meet.,nas.,photos.,ws.")
	for range 3 + r.IntN(2) {
		name += pick("b,br,c,ch,cl,d,f,fl,g,gr,h,j,k,l,m,n,p,pl,r,s,sh,st,t,th,tr,v,w,z") + pick("a,a,e,e,i,i,o,o,u,y,ai,ea,ou")
	}
	return name + pick(",,,ck,l,m,n,nd,r,rt,s,t,x") + "." + pick("com,com,com,com,net,org,de,dev,eu,io,me,nl,xyz")
}
