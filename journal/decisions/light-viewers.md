# Light viewers

The load generator cost twice as much CPU time as all servers. Light viewers keep the real client, without its player.
