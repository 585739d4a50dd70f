---
- name: Give the gateway to this cell
  when: qlease_is_outdated
  vars:
    qlease_service: gateway
  block:
    # After the move, a gateway of the former cell serves no robot.
    - name: Require the site's other gateways
      ansible.builtin.include_tasks: check_gateway_margin.yml
      when: qlease_has_moved_robots is not defined

    - name: Move the trust bundle of the former cell aside
      ansible.builtin.shell: |
        test ! -e {{ qlease_bundle_file }} || grep -qxF {{ qlease_cluster_line | quote }} {{ qlease_bundle_file }} ||
          mv -v --backup=numbered {{ qlease_bundle_file }} {{ qlease_bundle_file }}.before-split
      register: qlease_removal
      changed_when: qlease_removal.stdout != ''

    - name: Restart the gateway with this cell's replicas
      ansible.builtin.include_tasks: update_service.yml
