#!/bin/sh
# Installs or updates one machine from the unpacked archive. Run it as root, with the directory that
# `classroom export` wrote for this machine. It removes the secrets that the export lacks, and starts, reloads and restarts nothing.
set -eu
if [ $# -ne 1 ] || [ ! -f "$1/cluster.yaml" ] || [ ! -d "$1/secrets" ]; then
	echo "usage: $0 EXPORTED_DIRECTORY, which must hold cluster.yaml and, as its secrets_directory, secrets/" >&2
	exit 2
fi
deploy=$(dirname "$0")
state=/var/lib/classroom

# install_files DIRECTORY OWNER MODE FILE... renames a synced copy of each file into DIRECTORY. So a power failure
# leaves the old or the new content, and running nodes keep their executable.
install_files() {
	directory=$1 owner=$2 mode=$3
	shift 3
	for source; do
		install -D -o "$owner" -g "$owner" -m "$mode" "$source" "$directory/.classroom-install"
		sync "$directory/.classroom-install"
		mv -f "$directory/.classroom-install" "$directory/${source##*/}"
	done
	sync "$directory" "$(dirname "$directory")"
}

id classroom >/dev/null 2>&1 || useradd --system --user-group --home-dir $state --shell /usr/sbin/nologin classroom
install_files /usr/local/bin root 755 "$deploy/../bin/classroom" "$deploy/../bin/classroom-bench"
install -d -o classroom -g classroom -m 750 $state
install -d -o classroom -g classroom -m 700 $state/secrets
install_files $state/secrets classroom 600 "$1"/secrets/*
# Secrets that the export lacks belong to nodes that have left this machine. The loop spares a cluster directory, which has the
# only ca.key, and the files that the cluster file names by their absolute paths.
for path in "$state"/secrets/*; do
	if [ -f "$path" ] && [ ! -e "$1/secrets/${path##*/}" ] && [ ! -e $state/secrets/ca.key ] && ! grep -qF "$path" "$1/cluster.yaml"; then
		rm -v "$path"
	fi
done
sync $state/secrets
install_files $state classroom 644 "$1/cluster.yaml"
install_files /etc/sysctl.d root 644 "$deploy/60-classroom.conf"
install_files /etc/systemd/system root 644 "$deploy/classroom@.service"
sysctl -q -p /etc/sysctl.d/60-classroom.conf || echo "warning: socket buffers stay small, so a busy relay drops packets" >&2
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi
