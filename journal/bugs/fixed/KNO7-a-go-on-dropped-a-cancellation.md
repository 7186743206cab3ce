# KNO7. A go-on once dropped a cancellation

This is [LED16](LED16-a-go-on-forgot-a-cancellation.md).
