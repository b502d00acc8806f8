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

// upnp is the Internet Gateway Device protocol.
type upnp struct {
	service *goupnp.Service // nil until it is found, and after it has failed
}

func (*upnp) String() string { return "UPnP" }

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
	err = errors.New("no answer")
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

func call(ctx context.Context, l lan, service *goupnp.Service, action string, in, out any) error {
	client := service.NewSOAPClient()
	client.HTTPClient = *routerClient(l)
	return client.PerformActionCtx(ctx, service.ServiceType, action, in, out)
}

// connect finds the service that has an external address, and returns that address.
func (u *upnp) connect(ctx context.Context, l lan) (netip.Addr, error) {
	if u.service != nil {
		if addr, err := externalAddr(ctx, l, u.service); err == nil {
			return addr, nil
		}
		u.service = nil // a router that restarts may move it
	}
	services, err := discover(ctx, l)
	if err != nil {
		return netip.Addr{}, err
	}
	for _, service := range services {
		if addr, err := externalAddr(ctx, l, service); err == nil && !addr.IsUnspecified() {
			u.service = service
			return addr, nil
		}
	}
	return netip.Addr{}, errors.New("the router has no connection to the internet")
}

func externalAddr(ctx context.Context, l lan, service *goupnp.Service) (netip.Addr, error) {
	var out struct{ NewExternalIPAddress string }
	if err := call(ctx, l, service, "GetExternalIPAddress", nil, &out); err != nil {
		return netip.Addr{}, err
	}
	return netip.ParseAddr(out.NewExternalIPAddress)
}

func protocolName(req Request) string {
	if req.UDP {
		return "UDP"
	}
	return "TCP"
}

func (u *upnp) forward(ctx context.Context, l lan, req Request, wanted uint16) (netip.AddrPort, time.Duration, error) {
	addr, err := u.connect(ctx, l)
	if err != nil {
		return netip.AddrPort{}, 0, err
	}
	asked := lease
	for range portTries {
		// Some routers mind the order of these.
		err = call(ctx, l, u.service, "AddPortMapping", &struct {
			NewRemoteHost, NewExternalPort, NewProtocol, NewInternalPort, NewInternalClient string
			NewEnabled, NewPortMappingDescription, NewLeaseDuration                         string
		}{"", fmt.Sprint(wanted), protocolName(req), fmt.Sprint(req.Port), l.self.String(), "1", "", fmt.Sprint(int(asked.Seconds()))}, nil)
		fault, refused := errors.AsType[*soap.SOAPFaultError](err)
		if !refused {
			break
		}
		switch code := fault.Detail.UPnPError.Errorcode; code {
		case portTaken:
			wanted++
		case onlyPermanent:
			asked = 0
		default:
			return netip.AddrPort{}, 0, fmt.Errorf("the router refused, with code %d", code)
		}
	}
	return netip.AddrPortFrom(addr, wanted), lease, err
}

func (u *upnp) remove(ctx context.Context, l lan, req Request, external uint16) {
	if u.service == nil {
		return
	}
	call(ctx, l, u.service, "DeletePortMapping", &struct {
		NewRemoteHost, NewExternalPort, NewProtocol string
	}{"", fmt.Sprint(external), protocolName(req)}, nil)
}
