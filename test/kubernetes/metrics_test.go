//go:build linux

package kubernetes

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"
)

// startPrometheus scrapes the pods that the agent lists, and evaluates the chart's rules.
func startPrometheus(t *testing.T) {
	check(t, os.WriteFile("prometheus.yaml", []byte(`
global: {scrape_interval: 2s, evaluation_interval: 2s}
rule_files: [deploy/chart/files/alerts.yaml]
scrape_configs: [{job_name: sliceproof, file_sd_configs: [{files: [targets.json]}]}]`), 0o600))
	serve(t, "prometheus --config.file prometheus.yaml --storage.tsdb.path prometheus --web.listen-address 127.0.0.1:9090")
}

type sample struct {
	Metric map[string]string
	Value  [2]any // a time, and the value as a string
}

func query(expression string) ([]sample, error) {
	response, err := http.PostForm("http://127.0.0.1:9090/api/v1/query", url.Values{"query": {expression}})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct{ Result []sample }
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil || answer.Error != "" {
		return nil, fmt.Errorf("%s: %v %s", expression, err, answer.Error)
	}
	return answer.Data.Result, nil
}

// startAdapter stands in for a metrics adapter: it serves Prometheus's series to the autoscaler, by
// the queries that the guide gives.
func startAdapter(t *testing.T) {
	const group = "external.metrics.k8s.io/v1beta1"
	mux := http.NewServeMux()
	mux.HandleFunc("GET /apis/"+group, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"kind": "APIResourceList", "apiVersion": "v1", "groupVersion": %q, "resources": [
			{"name": "metrics", "namespaced": true, "kind": "ExternalMetricValueList", "verbs": ["get"]}]}`, group)
	})
	mux.HandleFunc("GET /apis/"+group+"/namespaces/{namespace}/{metric}", func(w http.ResponseWriter, r *http.Request) {
		expression := fmt.Sprintf("max(%s{namespace=%q})", r.PathValue("metric"), r.PathValue("namespace"))
		if role, ok := strings.CutPrefix(r.FormValue("labelSelector"), "role="); ok {
			expression = fmt.Sprintf("sum(%s{namespace=%q, role=%q})", r.PathValue("metric"), r.PathValue("namespace"), role)
		}
		samples, err := query(expression)
		if len(samples) == 0 {
			http.Error(w, fmt.Sprint("no sample: ", err), http.StatusNotFound)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"kind": "ExternalMetricValueList", "apiVersion": %q, "items": [{"metricName": %q, "timestamp": %q, "value": %q}]}`,
			group, r.PathValue("metric"), time.Now().Format(time.RFC3339), samples[0].Value[1])
	})
	server := httptest.NewTLSServer(mux)
	t.Cleanup(server.Close)
	run(t, `kubectl create service externalname adapter --external-name localhost --namespace default
		kubectl create --filename - <<<'{"apiVersion": "apiregistration.k8s.io/v1", "kind": "APIService",
			"metadata": {"name": "v1beta1.external.metrics.k8s.io"},
			"spec": {"group": "external.metrics.k8s.io", "version": "v1beta1", "groupPriorityMinimum": 100, "versionPriority": 100,
				"insecureSkipTLSVerify": true, "service": {"namespace": "default", "name": "adapter", "port": %d}}}'
		kubectl wait apiservice v1beta1.external.metrics.k8s.io --for condition=Available --timeout 10m`, server.Listener.Addr().(*net.TCPAddr).Port)
}
