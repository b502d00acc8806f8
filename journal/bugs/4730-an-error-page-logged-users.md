# 4730: a site's error page put a relay's users in nginx's log

**Found** by a model that tested `web` relays. While the relay was down, each user's address was logged beside the secret path.

**Cause.** A site's `error_page 502` redirects the request inside nginx, and it is logged by the settings of the location in which it ends.

**Fix.** The printed location has an `error_page` of its own, for a status that never occurs, which ends the inheritance. Volunteers must paste the lines again. It costs nothing.

**Test.** `TestNginxLogsNoUserWhileTheRelayIsDown`, with the real nginx.
