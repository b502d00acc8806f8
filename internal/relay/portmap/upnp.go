package portmap

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/httpu"
	"github.com/huin/goupnp/soap"
	"github.com/huin/goupnp/ssdp"
)

const (
	// Routers of the second version answer a search for the first.
	gatewayDevice = "urn:schemas-upnp-org:device:InternetGatewayDevice:1"

	// searchTime includes the second for which a router may put off its answer.
	searchTime = 1500 * time.Millisecond

	// maxAnswer bounds all that is read on one connection to the router.
	maxAnswer = 256 << 10

	// portTries is how many ports are tried while other machines have them.
	portTries = 8

	// Codes of UPnP's errors.
	portTaken     = 718
	onlyPermanent = 725
)

// routerClient can reach only the router, wherever a URL or a redirect points.
func routerClient(l lan) *http.Client {
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) {
		if to, err := netip.ParseAddrPort(addr); err != nil || to.Addr() != l.router {
			return nil, errors.New("something other than the router answered")
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp4", addr)
		if err != nil {
			return nil, err
		}
		return boundedConn{conn, io.LimitReader(conn, maxAnswer)}, nil
	}
	return &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true, DisableCompression: true}}
}

type boundedConn struct {
	net.Conn
	bounded io.Reader
}

func (c boundedConn) Read(p []byte) (int, error) { return c.bounded.Read(p) }

// discover returns the router's connections to the internet.
func discover(ctx context.Context, l lan) (services []*goupnp.Service, err error) {
	socket, err := httpu.NewHTTPUClientAddr(l.self.String())
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	searching, cancel := context.WithTimeout(ctx, searchTime)
	defer cancel()
	answers, err := ssdp.RawSearch(searching, socket, gatewayDevice, 2)
	if err != nil {
		return nil, err
	}
	err = errors.New("no answer by UPnP")
	for _, answer := range answers {
		if services, err = describe(ctx, l, answer.Header.Get("Location")); err == nil {
			break
		}
	}
	return services, err
}

func describe(ctx context.Context, l lan, location string) (services []*goupnp.Service, err error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	if err != nil {
		return nil, err
	}
	resp, err := routerClient(l).Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	var root goupnp.RootDevice
	if err := xml.NewDecoder(resp.Body).Decode(&root); err != nil {
		return nil, err
	}
	base := req.URL
	if stated, err := url.Parse(root.URLBaseStr); err == nil && stated.IsAbs() {
		base = stated
	}
	root.SetURLBase(base)
	root.Device.VisitServices(func(s *goupnp.Service) {
		if strings.Contains(s.ServiceType, ":WANIPConnection:") || strings.Contains(s.ServiceType, ":WANPPPConnection:") {
			services = append(services, s)
		}
	})
	return services, nil
}

// byUPnP is the method of the Internet Gateway Device protocol. It searches each time,
// since a router that restarts may move its services.
func byUPnP(ctx context.Context, l lan, req Request, wanted uint16) (*mapping, error) {
	services, err := discover(ctx, l)
	if err != nil {
		return nil, err
	}
	for _, service := range services {
		var out struct{ NewExternalIPAddress string }
		err := call(ctx, l, service, "GetExternalIPAddress", nil, &out)
		if addr, _ := netip.ParseAddr(out.NewExternalIPAddress); err == nil && addr.IsValid() && !addr.IsUnspecified() {
			return addMapping(ctx, l, service, req, netip.AddrPortFrom(addr, wanted))
		}
	}
	return nil, errors.New("the router has no connection to the internet")
}

func addMapping(ctx context.Context, l lan, service *goupnp.Service, req Request, external netip.AddrPort) (_ *mapping, err error) {
	protocol, asked := strings.ToUpper(req.Protocol), lease
	for range portTries {
		// Some routers mind the order of these.
		err = call(ctx, l, service, "AddPortMapping", &struct {
			NewRemoteHost, NewExternalPort, NewProtocol, NewInternalPort, NewInternalClient string
			NewEnabled, NewPortMappingDescription, NewLeaseDuration                         string
		}{"", fmt.Sprint(external.Port()), protocol, fmt.Sprint(req.Port), l.self.String(), "1", "", fmt.Sprint(int(asked.Seconds()))}, nil)
		fault, refused := errors.AsType[*soap.SOAPFaultError](err)
		if !refused {
			break
		}
		switch code := fault.Detail.UPnPError.Errorcode; code {
		case portTaken:
			external = netip.AddrPortFrom(external.Addr(), external.Port()+1)
		case onlyPermanent:
			asked = 0
		default:
			return nil, fmt.Errorf("the router refused, with code %d", code)
		}
	}
	remove := func() {
		ctx, cancel := context.WithTimeout(context.Background(), farewell)
		defer cancel()
		call(ctx, l, service, "DeletePortMapping", &struct {
			NewRemoteHost, NewExternalPort, NewProtocol string
		}{"", fmt.Sprint(external.Port()), protocol}, nil)
	}
	return &mapping{external, lease, remove}, err
}

func call(ctx context.Context, l lan, service *goupnp.Service, action string, in, out any) error {
	client := service.NewSOAPClient()
	client.HTTPClient = *routerClient(l)
	return client.PerformActionCtx(ctx, service.ServiceType, action, in, out)
}
