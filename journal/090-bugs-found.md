- A poll of the council that was interrupted after a round reported success: a voucher could be saved with too few signatures, and a
  check-in crashed the client. Found by `clients.toml`. `TestAnInterruptedPollIsNoSuccess`.
- A gateway that sat on the council's answers put the client's clock back, and a registration was returned 2.1 s after its lease (P2).
  Leases are now judged by the latest that the time can be. Found by `hostile-gateway.toml`. `TestAGatewayCannotStretchALease`.
