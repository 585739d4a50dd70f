# `recover.yml` failed on a surviving disk in a new host

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** the export needed a package that nothing had installed. Then the old keys stayed in place and entered the new cluster.
- **Cause:** the playbook recognized a host of the lost cluster only by `/etc/qlease/trust-bundle.toml`.
- **Fix:** it installs the package before the export, and moves aside the data and keys of every replica that it has read. It refuses a host
  with another cluster's bundle.
- **Cost:** an abandoned recovery leaves `package_file` installed.
- **Tests:** `testing/system/test_recovery_playbook.py`.
