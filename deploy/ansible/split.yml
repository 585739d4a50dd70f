---
# Creates a cell, and moves to it those of its sites that another cell serves, with their gateways and robots.
# A second run resumes the first. docs/cells.md describes its use.
- name: Select the user
  ansible.builtin.import_playbook: select-user.yml

- name: Inspect the replicas
  hosts: replicas
  become: true
  gather_subset: ["!all", "!min", local]
  tasks:
    - name: Require the inventory of a cell
      ansible.builtin.assert:
        that: qlease_robot_group is defined
        fail_msg: Pass --cell with the name of the cell that gets the sites.
        quiet: true
      any_errors_fatal: true

    - name: Read the state of the hosts and the control machine
      ansible.builtin.import_tasks: tasks/inspect.yml

- name: Create the cell
  ansible.builtin.import_playbook: start-replicas.yml

- name: Check the cell
  hosts: replicas
  gather_facts: false
  vars:
    qlease_guard: check_cell
  tasks:
    - name: Require every replica
      ansible.builtin.import_tasks: tasks/require_replicas.yml

    - name: Record the check's success
      ansible.builtin.import_tasks: tasks/record_guard.yml

- name: Require a complete cell
  ansible.builtin.import_playbook: require-guard.yml
  vars:
    qlease_guard: check_cell

- name: Prepare the sites
  hosts: gateways
  become: true
  gather_subset: ["!all", "!min", local]
  any_errors_fatal: true
  tasks:
    - name: Read the state of the hosts
      ansible.builtin.import_tasks: tasks/inspect.yml

    - name: Copy the zones, settings, gateway keys and operators
      ansible.builtin.command:
        argv: "{{ ['qlease', 'site', 'move', item, '--prepare'] + qlease_move_options }}"
      loop: "{{ qlease_sites }}"
      changed_when: true
      delegate_to: localhost
      become: false
      run_once: true

# With `serial: 1`, the first failure ends the run.
- name: Switch half of each site's gateways
  hosts: gateways
  serial: 1
  become: true
  gather_facts: false
  tasks:
    - name: Switch the gateway
      ansible.builtin.include_tasks: tasks/switch_gateway.yml
      when: 2 * qlease_gateway.other_hosts | select('lt', inventory_hostname) | list | length < [qlease_gateway.other_hosts | length, 1] | max

- name: Move the robots
  hosts: gateways
  gather_facts: false
  any_errors_fatal: true
  tasks:
    # Only the robots may be able to reach a gateway, and the switched ones have reported that they are ready.
    - name: Move the robots, and retire the site in its former cell
      ansible.builtin.command:
        argv: "{{ ['qlease', 'site', 'move', item, '--skip-check'] + qlease_move_options }}"
      loop: "{{ qlease_sites }}"
      register: qlease_move
      changed_when: qlease_move.rc == 0 and (qlease_move.stdout | from_json).robot_count > 0
      delegate_to: localhost
      run_once: true

- name: Switch the other gateways
  hosts: gateways
  serial: 1
  become: true
  gather_subset: ["!all", "!min", local]
  tasks:
    - name: Switch the gateway
      ansible.builtin.include_tasks: tasks/switch_gateway.yml
      vars:
        qlease_has_moved_robots: true

- name: Set up the backups
  ansible.builtin.import_playbook: backups.yml
