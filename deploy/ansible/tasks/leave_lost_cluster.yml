---
# The trust bundle is moved first, so that the replica cannot start with a part of its files.
- name: Stop the services, and move the trust bundle aside
  ansible.builtin.shell: |
    set -e
    grep -qsxF {{ qlease_lost_cluster_line | quote }} {{ qlease_bundle_file }} || exit 0
    if {{ (qlease_export is defined) | lower }} && systemctl is-active --quiet {{ qlease_replica_unit }}; then
      echo "{{ qlease_replica_unit }} has started after its backup was made; run the playbook again" >&2
      exit 1
    fi
    systemctl disable --now {{ qlease_replica_unit }} {{ 'qlease-gateway' if qlease_has_default_unit | bool else '' }}
    directory={{ qlease_state_directory }}/lost-{{ qlease_lost_cluster | quote }}
    mkdir -p "$directory"
    mv -v {{ qlease_bundle_file }} "$directory"
  register: qlease_removal
  changed_when: qlease_removal.stdout != ''
  when: qlease_export is defined or 'replicas' not in group_names

# A mount point cannot be renamed. Its files are linked before any is removed, so that an interruption
# leaves a complete directory.
- name: Move the data and keys aside, if this run has read them
  ansible.builtin.shell: |
    set -e
    name=lost-{{ qlease_lost_cluster | quote }}
    install -d -o qlease -g qlease -m 700 {{ qlease_state_directory }}
    for path in {{ qlease_state_directory }}/data {{ qlease_state_directory }}/keys; do
      if mountpoint -q $path || test -L $path; then
        cd $path
        chown qlease: .
        test -n "$(find . -maxdepth 1 -type f)" || continue
        rm -rf .links
        mkdir .links
        find . -maxdepth 1 -type f -exec ln -t .links {} +
        mv -vT --backup=numbered .links "$name"
        sync -f .
        find . -maxdepth 1 -type f -delete
      elif test -e $path; then
        mkdir -p {{ qlease_state_directory }}/"$name"
        mv -v --backup=numbered $path {{ qlease_state_directory }}/"$name"
      fi
    done
  register: qlease_data_move
  changed_when: qlease_data_move.stdout != ''
  when: qlease_export is defined

- name: Remove the control machine from the lost cluster
  when: not hostvars.localhost.qlease_has_new_cluster
  block:
    - name: Require that every replica has left
      ansible.builtin.import_tasks: require_replicas.yml

    - name: Move the control machine's trust bundle aside
      ansible.builtin.shell:
        chdir: "{{ qlease_directory }}"
        cmd: rm -f genesis.bin && mv trust-bundle.toml {{ qlease_lost_bundle_file | quote }}
      changed_when: true
      delegate_to: localhost
      become: false
      run_once: true
