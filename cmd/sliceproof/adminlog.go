package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/user"
	"path/filepath"
	"regexp"
	"time"

	"github.com/alecthomas/kong"

	"github.com/sliceproof/sliceproof/internal/node/deploy"
)

// runLogged runs a command. If it is tagged `logged`, as those that change or copy a cluster are, admin.log in the
// cluster's folder says who ran it and how it ended. The first line is on disk before the command does anything.
func runLogged(command *kong.Context) error {
	var dir string
	for _, flag := range command.Selected().Flags {
		if flag.Name == "dir" && command.Selected().Tag.Has("logged") {
			dir = flag.Target.String()
		}
	}
	if info, err := os.Stat(dir); err != nil || !info.IsDir() {
		return command.Run() // which reports a wrong folder itself
	}
	file, err := os.OpenFile(filepath.Join(dir, deploy.AdminLog), os.O_RDWR|os.O_CREATE|os.O_APPEND|os.O_SYNC, 0o600)
	if err != nil {
		return fmt.Errorf("the command can't be logged: %w", err)
	}
	defer file.Close()
	if err := endTornLine(file); err != nil {
		return fmt.Errorf("the command can't be logged, so it was not run: %w", err)
	}
	who := fmt.Sprint(os.Getuid())
	if u, err := user.Current(); err == nil {
		who = u.Username
	}
	host, _ := os.Hostname()
	log := slog.New(slog.NewJSONHandler(file, nil)).With("user", cmp.Or(os.Getenv("SUDO_USER"), who), "host", host, "command", withoutPasswords(command.Args))
	if err := log.Handler().Handle(context.Background(), slog.NewRecord(time.Now(), slog.LevelInfo, "began", 0)); err != nil {
		return fmt.Errorf("the command can't be logged, so it was not run: %w", err)
	}
	err = command.Run()
	if err != nil {
		log.Warn("failed", "error", err)
	} else {
		log.Info("succeeded")
	}
	return err
}

// endTornLine ends a last line that a full disk or a crash has cut short, so that the next can be parsed.
func endTornLine(file *os.File) error {
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	last := make([]byte, 1)
	if _, err = file.ReadAt(last, info.Size()-1); err == nil && last[0] != '\n' {
		_, err = file.WriteString("\n")
	}
	return err
}

// withoutPasswords hides them in a database's URL, where one may follow the user or be a parameter.
func withoutPasswords(args []string) (hidden []string) {
	password := regexp.MustCompile(`(://[^:/@]*:).*(@)|(password=)[^&]*`)
	for _, arg := range args {
		hidden = append(hidden, password.ReplaceAllString(arg, "$1$3…$2"))
	}
	return hidden
}
