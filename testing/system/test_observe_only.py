"""Only the robot's own file ends or resumes enforcement."""

import tomllib

from .harness import Cluster, update_config


def test_repeated_join_keeps_enforcement(site: Cluster) -> None:
    agent = site.create_agent("amr-1")
    site.submit_change("robot join-token create --site north --zone dock --out north.token")
    command = "agent join amr-1 --token-file north.token --observe-only --dir"
    site.run_qlease(command, agent.directory)
    assert tomllib.loads(agent.config_file.read_text())["observe_only"]
    update_config(agent.config_file, observe_only=False)
    assert "still enforces" in site.run_qlease(command, agent.directory).stderr
    assert not tomllib.loads(agent.config_file.read_text())["observe_only"]
