# Installs, reconfigures and upgrades the nodes of the cluster file. Run it in the unpacked archive, with an inventory whose hosts
# have the names of the cluster file's machines:
#   ansible-playbook -i inventory deploy/playbook.yaml -e cluster_file=$PWD/cluster/cluster.yaml
# A changed configuration is reloaded, and nodes with an outdated program restart one at a time, in the inventory's order, so list the
# floor nodes' machines first. Add -e stop_all=true for a release that changes the protocol or the disk format.
- name: Install the program and each machine's files
  hosts: all
  become: true
  gather_facts: false
  any_errors_fatal: true
  vars:
    archive_directory: "{{ playbook_dir | dirname }}"
    export_directory: "{{ cluster_file | dirname }}/export/{{ inventory_hostname }}"
  tasks:
    - name: Export the machine's files
      ansible.builtin.command:
        argv: ["{{ archive_directory }}/bin/classroom", export, "{{ inventory_hostname }}", "{{ export_directory }}", -c, "{{ cluster_file }}"]
      delegate_to: localhost
      become: false
      changed_when: false
      register: exported

    - name: Copy the archive
      ansible.builtin.copy: {src: "{{ archive_directory }}/{{ item }}", dest: /opt/classroom/, mode: preserve}
      loop: [bin, deploy]

    - name: Install the files
      block:
        - name: Copy the exported files
          ansible.builtin.copy: {src: "{{ export_directory }}/", dest: /opt/classroom/export/, mode: "0600", directory_mode: "0700"}
        - name: Run the installer
          ansible.builtin.command: /opt/classroom/deploy/install.sh /opt/classroom/export
          changed_when: true
      always:
        - name: Delete the copy of the secrets
          ansible.builtin.file: {path: /opt/classroom/export, state: absent}

    - name: Stop every node
      ansible.builtin.systemd_service: {name: "classroom@{{ item }}", state: stopped}
      loop: "{{ exported.stdout_lines }}"
      when: stop_all | default(false) | bool

    - name: Start the stopped nodes, and reload the others
      ansible.builtin.systemd_service: {name: "classroom@{{ item }}", enabled: true, state: reloaded}
      loop: "{{ exported.stdout_lines }}"

- name: Restart the nodes that run an outdated program, one at a time
  hosts: all
  become: true
  gather_facts: false
  serial: 1
  tasks:
    - name: Restart a node, and wait until it is ready
      # The running program decides, so a repetition completes an interrupted upgrade.
      ansible.builtin.shell: |
        set -e
        process_id=$(systemctl show --property MainPID --value classroom@{{ item }})
        if ! cmp --silent "/proc/$process_id/exe" /usr/local/bin/classroom; then
          systemctl restart classroom@{{ item }}
          echo restarted
        fi
        /usr/local/bin/classroom wait {{ item }} --config /var/lib/classroom/cluster.yaml
      loop: "{{ exported.stdout_lines }}"
      register: restart
      changed_when: "'restarted' in restart.stdout"
      # A loop would otherwise go on after a failure.
      when: not restart.failed | default(false)
