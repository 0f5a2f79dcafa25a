#!/bin/sh
# Installs or updates one machine from the unpacked archive. Run it as root, with the directory that
# `classroom export` wrote for this machine. It starts, reloads and restarts nothing.
set -eu
if [ $# -ne 1 ] || [ ! -f "$1/cluster.yaml" ] || [ ! -d "$1/secrets" ]; then
	echo "usage: $0 EXPORTED_DIRECTORY, which must hold cluster.yaml and, as its secrets_directory, secrets/" >&2
	exit 2
fi
deploy=$(dirname "$0")
state=/var/lib/classroom

id classroom >/dev/null 2>&1 || useradd --system --user-group --home-dir $state --shell /usr/sbin/nologin classroom
# install replaces the file, so running nodes keep their executable.
install -D -m 755 -t /usr/local/bin "$deploy/../bin/classroom" "$deploy/../bin/classroom-bench"
install -d -o classroom -g classroom -m 750 $state
install -d -o classroom -g classroom -m 700 $state/secrets
install -o classroom -g classroom -m 600 -t $state/secrets "$1"/secrets/*
install -o classroom -g classroom -m 644 -t $state "$1/cluster.yaml"
install -D -m 644 -t /etc/sysctl.d "$deploy/60-classroom.conf"
install -D -m 644 -t /etc/systemd/system "$deploy/classroom@.service"
sysctl -q -p /etc/sysctl.d/60-classroom.conf || echo "warning: socket buffers stay small, so a busy relay drops packets" >&2
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi
