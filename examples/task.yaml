apiVersion: example.com/v1
kind: Task
metadata:
  name: web
spec:
  image: nginx
