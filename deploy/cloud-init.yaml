#cloud-config
# User data for a relay in an autoscaling group. Replace the token, the region, both URLs and the archive's digest.
# Behind one-to-one NAT, add --public-address to JOIN_FLAGS.
# The debug port is unauthenticated and on loopback. For Prometheus, add --debug-address with the machine's private address.
write_files:
  - path: /etc/classroom/relay.token
    permissions: "0600"
    content: classroom-join-REPLACE
  - path: /etc/classroom/relay.env
    content: JOIN_FLAGS=--join https://10.0.0.1:7000 --region north
runcmd:
  - set -e
  - mkdir -p /opt/classroom && cd /opt/classroom
  - curl --fail --silent --show-error --retry 5 --output archive.tar.gz https://files.example.org/classroom-linux-amd64.tar.gz
  - echo "REPLACE_WITH_SHA256  archive.tar.gz" | sha256sum --check
  - tar -xzf archive.tar.gz --strip-components 1
  - install -m 755 bin/classroom /usr/local/bin/
  - install -m 644 deploy/60-classroom.conf /etc/sysctl.d/ && sysctl -q -p /etc/sysctl.d/60-classroom.conf
  - useradd --system --user-group --shell /usr/sbin/nologin classroom-relay
  - install -m 644 deploy/classroom-enrolled@.service /etc/systemd/system/
  - systemctl enable --now classroom-enrolled@relay
