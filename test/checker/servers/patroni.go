//go:build linux

package servers

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
)

// EtcdArgv runs the etcd in which Patroni keeps its leader, on a port and the next.
func EtcdArgv(dir, host string, port int) []string {
	clients, peers := fmt.Sprintf("http://%s:%d", host, port), fmt.Sprintf("http://%s:%d", host, port+1)
	return []string{
		fromPyPI("etcd"), "--data-dir", dir, "--listen-client-urls", clients, "--advertise-client-urls", clients,
		"--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers, "--initial-cluster", "default=" + peers,
	}
}

// Patroni writes the configuration of one member of a strictly synchronous cluster, and returns the command that
// runs it. Its API is on the port after the database's. All its processes end with that command.
func (d Database) Patroni(name, etcd string) (argv []string, _ error) {
	type object = map[string]any
	database, api := fmt.Sprintf("%s:%d", d.Host, d.Port), fmt.Sprintf("%s:%d", d.Host, d.Port+1)
	path := filepath.Join(filepath.Dir(d.Dir), "patroni.yml")
	config, _ := json.Marshal(object{ // JSON is YAML
		"scope": "claims", "name": name, "etcd3": object{"hosts": etcd}, "watchdog": object{"mode": "off"},
		"restapi": object{"listen": api, "connect_address": api},
		"bootstrap": object{
			"initdb": []any{"data-checksums", "no-locale", object{"encoding": "UTF8"}},
			"dcs": object{
				"synchronous_mode": "quorum", "synchronous_mode_strict": true,
				"ttl": 20, "loop_wait": 2, "retry_timeout": 5, // no lease may be shorter
				"maximum_lag_on_failover": 1 << 30, // the quorum decides who has every commit
				"postgresql": object{
					"use_pg_rewind": true, "remove_data_directory_on_rewind_failure": true, "remove_data_directory_on_diverged_timelines": true,
					"parameters": object{
						"unix_socket_directories": "", "dynamic_shared_memory_type": "sysv", "max_wal_size": "128MB",
						"wal_retrieve_retry_interval": "1s",
						"wal_keep_size":               "1GB", // as the guide advises, for a former primary to rejoin from
					},
				},
			},
		},
		"postgresql": object{
			"listen": database, "connect_address": database, "data_dir": d.Dir, "bin_dir": filepath.Dir(postgresTool("postgres")),
			"pgpass": path + ".pgpass", "pg_hba": strings.Split(strings.TrimSpace(accessRules), "\n"),
			"basebackup": object{"checkpoint": "fast"},
			"authentication": object{
				"superuser":   object{"username": "postgres", "password": Password},
				"replication": object{"username": "standby", "password": Password},
			},
		},
	})
	argv = unprivileged("--pid", "--ipc", "--kill-child", "--mount-proc", "--propagation=slave", fromPyPI("patroni"), path)
	return argv, os.WriteFile(path, config, 0o600)
}

// Roles asks a member of Patroni's cluster for each member's role, such as leader or quorum_standby.
func (d Database) Roles(ctx context.Context) (map[string]string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s:%d/cluster", d.Host, d.Port+1), nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := (&http.Transport{}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var cluster struct{ Members []struct{ Name, Role string } }
	err = json.NewDecoder(response.Body).Decode(&cluster)
	roles := map[string]string{}
	for _, m := range cluster.Members {
		roles[m.Name] = m.Role
	}
	return roles, err
}
