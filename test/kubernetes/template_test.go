//go:build linux

package kubernetes

// These tests need only Helm, which make check-kubernetes builds.

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/test/knownbug"
)

func render(t *testing.T, flags string) string {
	if _, err := exec.LookPath("helm"); err != nil {
		t.Skip("make check-kubernetes runs this")
	}
	helm := exec.Command("helm", strings.Fields("template sliceproof ../../deploy/chart "+flags)...)
	helm.Env = append(os.Environ(), "KUBECONFIG="+os.DevNull, "KUBECACHEDIR="+t.TempDir())
	out, err := helm.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return string(out)
}

func TestRaisingACountReplacesNoPod(t *testing.T) {
	two, three := render(t, ""), render(t, "--set gateway.count=3,scheduler.count=3,sealer.count=3")
	if strings.Count(three, "replicas: 3") != 3 || strings.ReplaceAll(three, "replicas: 3", "replicas: 2") != two {
		t.Error("it changes something else than the three numbers of pods")
	}
}

func TestARolloutPausesWhereMinReadySecondsIsIgnored(t *testing.T) {
	for version, want := range map[string]int{"1.33.4-eks": 3, "1.34.0": 0} {
		if got := strings.Count(render(t, "--kube-version "+version), "initialDelaySeconds: 30"); got != want {
			t.Errorf("on %s, %d roles' pods wait before they are ready", version, got)
		}
	}
}

func TestTheSchedulersAreToldTheCoresThatTheAutoscalerMayBuy(t *testing.T) {
	const declared = "--set prover.autoscaling.maxCores=202"
	if out := render(t, declared+",prover.autoscaling.enabled=true"); strings.Count(out, "--max-prover-cores=202") != 1 || !strings.Contains(out, "maxReplicas: 50\n") {
		t.Errorf("202 cores are not 50 provers to the autoscaler, and 202 to the schedulers:\n%s", out)
	}
	for _, flags := range []string{declared, "--set prover.autoscaling.enabled=true"} {
		if strings.Contains(render(t, flags), "--max-prover-cores") {
			t.Errorf("with %s, the schedulers count on cores that nobody has promised", flags)
		}
	}
}

func TestAShortNoticeLeavesTimeForAGatewaysPause(t *testing.T) {
	out := render(t, "--set noticeSeconds=15")
	if strings.Count(out, "SLICEPROOF_NOTICE, value: 15s") != 2 || strings.Count(out, "SLICEPROOF_NOTICE, value: 10s") != 1 || strings.Contains(render(t, ""), "NOTICE") {
		t.Error(out)
	}
}

func TestTheSmallProfileLowersOnlyTheRequestsForCores(t *testing.T) {
	out := render(t, "--values ../../deploy/chart/values-small.yaml")
	for _, want := range []string{`"requests":{"cpu":"250m","memory":"3Gi"}`, "requests: {cpu: 250m, memory: 2Gi}", "requests: {cpu: 500m, memory: 4Gi}"} {
		if !strings.Contains(out, want) {
			t.Errorf("no pod has %s", want)
		}
	}
}

func TestSealersScaleUpToThoseThatHaveCertificates(t *testing.T) {
	out := render(t, "--show-only templates/trusted.yaml --set sealer.count=6,sealer.autoscaling.enabled=true")
	for want, times := range map[string]int{"kind: HorizontalPodAutoscaler": 1, "maxReplicas: 6": 1, " replicas: 2\n": 2, "{role: sealer}": 1} {
		if strings.Count(out, want) != times {
			t.Errorf("the chart should have %q %d times", want, times)
		}
	}
}

// group and resources are parts of an API server's answers to discovery.
func group(name, version string) string {
	return fmt.Sprintf(`{"name": %[1]q, "versions": [{"groupVersion": "%[1]s/%[2]s", "version": %[2]q}]}`, name, version)
}

func resources(kinds ...string) string {
	for i, kind := range kinds {
		kinds[i] = fmt.Sprintf(`{"name": "%ss", "kind": %q, "namespaced": true}`, strings.ToLower(kind), kind)
	}
	return `{"resources": [` + strings.Join(kinds, ",") + "]}"
}

func TestTurningOnAutoscalingStopsNoProver(t *testing.T) {
	api := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer, known := map[string]string{
			"/version":             `{"gitVersion": "v1.37.0", "major": "1", "minor": "37"}`,
			"/api":                 `{"versions": ["v1"]}`,
			"/apis":                `{"groups": [` + group("apps", "v1") + "," + group("policy", "v1") + "," + group("autoscaling", "v2") + "]}",
			"/api/v1":              resources("Service"),
			"/apis/apps/v1":        resources("Deployment", "StatefulSet"),
			"/apis/policy/v1":      resources("PodDisruptionBudget"),
			"/apis/autoscaling/v2": resources("HorizontalPodAutoscaler"),
			"/apis/apps/v1/namespaces/running/deployments/sliceproof-prover": `{"apiVersion": "apps/v1", "kind": "Deployment", "spec": {"replicas": 20}}`,
		}[r.URL.Path]
		if w.Header().Set("Content-Type", "application/json"); !known {
			w.WriteHeader(http.StatusNotFound)
		}
		io.WriteString(w, answer)
	}))
	defer api.Close()
	for space, want := range map[string]string{"running": "replicas: 20\n", "new": "replicas: 2\n"} {
		flags := "--show-only templates/prover.yaml --set prover.autoscaling.enabled=true --dry-run=server --disable-openapi-validation --take-ownership"
		if got := render(t, flags+" --kube-apiserver "+api.URL+" --namespace "+space); !strings.Contains(got, want) {
			t.Errorf("a %s release lacks %q", space, want)
		}
	}
}

func TestNoNodeMountsAnothersSecret(t *testing.T) {
	for _, rest := range strings.Split(render(t, ""), " containers:\n")[1:] {
		container, _, _ := strings.Cut(rest, " volumes:\n")
		if mounts := strings.Count(container, "mountPath: /etc/sliceproof/sliceproof-"); mounts > 0 {
			t.Errorf("a %s mounts %d nodes' Secrets", strings.Fields(container)[2], mounts)
		}
	}
}

func TestAHostIsGivenOnlyItsOwnSealersKey(t *testing.T) {
	knownbug.Expect(t, "KB2")
	if volumes := strings.Count(render(t, ""), "secretName: sliceproof-sealer-"); volumes > 1 {
		t.Errorf("a pod names %d sealers' Secrets", volumes)
	}
}
