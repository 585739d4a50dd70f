---
- name: Compute the checksum of qlease_agent_package_file
  ansible.builtin.stat:
    path: "{{ [qlease_deployment_file | dirname, qlease_agent_package_file] | path_join }}"
    checksum_algorithm: sha256
    follow: true
  register: qlease_package
  failed_when: qlease_package.stat.checksum is not defined
  delegate_to: localhost
  become: false
  run_once: true

- name: Install the package
  ansible.builtin.include_tasks: install_package.yml
  when: qlease_needs_package

# An old and a new agent distrust each other, and Ansible reaches only a few hosts at a time.
- name: Choose the time of the restart
  ansible.builtin.set_fact:
    qlease_restart_time: "{{ (now().timestamp() + 10 + 2 * ansible_play_hosts | length / ansible_forks) | int }}"
  run_once: true

- name: Restart the agent
  when: qlease_recorded.qlease_agent.checksum | default('') != qlease_package.stat.checksum
  block:
    - name: Clear the recorded checksum
      ansible.builtin.file:
        path: /etc/ansible/facts.d/qlease_agent.fact
        state: absent

    - name: Schedule the restart
      ansible.builtin.command:
        argv: [systemd-run, "--on-calendar=@{{ qlease_restart_time }}", --timer-property=AccuracySec=10ms, systemctl, try-restart, qlease-agent]
      changed_when: true

    - name: Wait for the restart, and record it
      ansible.builtin.shell: | # noqa: command-instead-of-module
        set -e
        while [ "$(date +%s)" -le {{ qlease_restart_time | int + 1 }} ]; do sleep 1; done
        # A timer that was created too late never fires.
        start_time=$(systemctl show qlease-agent --property ExecMainStartTimestamp --value)
        [ "$(date --date "$start_time" +%s)" -ge {{ qlease_restart_time }} ] || systemctl try-restart qlease-agent
        echo '{"checksum": "{{ qlease_package.stat.checksum }}"}' >/etc/ansible/facts.d/qlease_agent.fact
      environment: { TZ: UTC }
      changed_when: true

- name: Record the result for the remaining gateways
  ansible.builtin.set_fact:
    qlease_is_agent_current: true
