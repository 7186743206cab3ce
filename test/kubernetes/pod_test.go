//go:build linux

package kubernetes

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// A pod is what the API server holds of one.
type pod struct {
	Metadata struct {
		Name, UID         string
		Labels            map[string]string
		DeletionTimestamp *string
	}
	Spec struct {
		TerminationGracePeriodSeconds int
		SecurityContext               struct{ RunAsUser, RunAsGroup, FSGroup int }
		InitContainers, Containers    []container
		Volumes                       []volume
	}
}

type volume struct {
	Name     string
	EmptyDir *struct{}
	Secret   *struct {
		SecretName  string
		DefaultMode os.FileMode
		Optional    bool
	}
}

type container struct {
	Name, Image string
	// RestartPolicy is set for an init container that goes on running beside the others.
	RestartPolicy string
	Args          []string
	Env           []struct {
		Name, Value string
		ValueFrom   *struct {
			FieldRef         struct{ APIVersion, FieldPath string }
			ResourceFieldRef struct{ Resource, Divisor string }
		}
	}
	EnvFrom []struct{ SecretRef struct{ Name string } }
	Ports   []struct {
		Name, Protocol string
		ContainerPort  int
	}
	VolumeMounts []struct {
		Name, MountPath string
		ReadOnly        bool
	}
	SecurityContext struct {
		AllowPrivilegeEscalation, ReadOnlyRootFilesystem bool
		Capabilities                                     struct{ Drop []string }
	}
	LivenessProbe, ReadinessProbe probe
	Lifecycle                     struct {
		PreStop struct{ Sleep struct{ Seconds int } }
	}
	Resources struct{ Requests, Limits map[string]string } // which are not enforced

	// These have no effect here.
	ImagePullPolicy, TerminationMessagePath, TerminationMessagePolicy any
}

type probe struct {
	HTTPGet                                                           struct{ Scheme, Port, Path string }
	PeriodSeconds, TimeoutSeconds, SuccessThreshold, FailureThreshold int
}

// UnmarshalJSON refuses any other field, so that the chart can't come to rely on one that the check ignores.
func (c *container) UnmarshalJSON(data []byte) error {
	type plain container
	d := json.NewDecoder(bytes.NewReader(data))
	d.DisallowUnknownFields()
	return d.Decode((*plain)(c))
}

func (c *container) port(name string) int {
	for _, p := range c.Ports {
		if p.Name == name {
			return p.ContainerPort
		}
	}
	return 0
}

// secrets maps each Secret's name to its files.
type secrets map[string]map[string][]byte

func (p *pod) folder(volume string) string {
	return filepath.Join(must(os.Getwd()), "volumes", p.Metadata.UID, volume)
}

// writeVolumes makes a pod's volumes, or brings them up to date. They belong to root and to the pod's fsGroup.
func (p *pod) writeVolumes(all secrets) error {
	for _, v := range p.Spec.Volumes {
		folder, group := p.folder(v.Name), p.Spec.SecurityContext.FSGroup
		must(0, os.MkdirAll(folder, 0o700))
		must(0, os.Chown(folder, 0, group))
		must(0, os.Chmod(folder, 0o775))
		if v.EmptyDir != nil {
			continue
		}
		if v.Secret == nil || all[v.Secret.SecretName] == nil && !v.Secret.Optional {
			return fmt.Errorf("the volume %s is not a Secret that exists", v.Name)
		}
		for name, data := range all[v.Secret.SecretName] {
			path := filepath.Join(folder, name)
			if old, _ := os.ReadFile(path); !bytes.Equal(old, data) {
				must(0, os.WriteFile(path+".new", data, v.Secret.DefaultMode))
				must(0, os.Chown(path+".new", 0, group))
				must(0, os.Rename(path+".new", path))
			}
		}
	}
	return nil
}

// nameOf is podman's name for one of the pod's containers.
func (p *pod) nameOf(c container) string { return p.Metadata.UID + "-" + c.Name }

// podmanArgs returns the arguments that run one of a pod's containers, in the network namespace named for its UID.
func (p *pod) podmanArgs(c container, ip string, all secrets) ([]string, error) {
	if len(p.Spec.Containers) != 1 {
		return nil, fmt.Errorf("it has %d containers", len(p.Spec.Containers))
	}
	user := p.Spec.SecurityContext
	args := []string{
		"run", "--rm", "--pull=never", "--cgroups=disabled", "--log-driver=none", "--name", p.nameOf(c), "--hostname", p.Metadata.Name,
		"--network=ns:/run/netns/" + p.Metadata.UID, "--no-hosts", "--volume=/etc/hosts:/etc/hosts:ro",
		fmt.Sprintf("--user=%d:%d", user.RunAsUser, user.RunAsGroup), fmt.Sprint("--group-add=", user.FSGroup),
		fmt.Sprint("--read-only=", c.SecurityContext.ReadOnlyRootFilesystem), "--read-only-tmpfs=false",
		fmt.Sprint("--security-opt=no-new-privileges=", !c.SecurityContext.AllowPrivilegeEscalation),
		"--cap-drop=" + strings.Join(c.SecurityContext.Capabilities.Drop, ","),
	}
	for _, from := range c.EnvFrom {
		if all[from.SecretRef.Name] == nil {
			return nil, fmt.Errorf("there is no Secret named %s", from.SecretRef.Name)
		}
		for name, value := range all[from.SecretRef.Name] {
			args = append(args, fmt.Sprintf("--env=%s=%s", name, value))
		}
	}
	var references []string
	for _, v := range c.Env {
		if v.ValueFrom != nil {
			v.Value = map[string]string{
				"metadata.name": p.Metadata.Name, "status.podIP": ip, "metadata.labels['" + zoneLabel + "']": p.Metadata.Labels[zoneLabel],
				"requests.cpu": c.Resources.Requests["cpu"],
			}[v.ValueFrom.FieldRef.FieldPath+v.ValueFrom.ResourceFieldRef.Resource]
		}
		args, references = append(args, "--env="+v.Name+"="+v.Value), append(references, "$("+v.Name+")", v.Value)
	}
	for _, m := range c.VolumeMounts {
		args = append(args, "--volume="+p.folder(m.Name)+":"+m.MountPath+map[bool]string{true: ":ro"}[m.ReadOnly])
	}
	args = append(args, c.Image)
	for _, arg := range c.Args {
		args = append(args, strings.NewReplacer(references...).Replace(arg))
	}
	return args, nil
}
