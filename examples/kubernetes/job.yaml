# 4 groups of 2 ranks, one rank per pod, and a spare pod. Replace IMAGE with an image that has
# epochfence and the training program, RUN_ID with a name that no other run has, and BUCKET/JOB with
# an S3 prefix that no other job uses. The job then outlives all its disks (docs/uploads.md).
#
#   kubectl create secret generic epochfence-store --from-env-file=aws.env  # AWS_* variables
#   kubectl create secret generic epochfence-token --from-literal=token="$(openssl rand -hex 32)"
#   kubectl apply -f examples/kubernetes/job.yaml
apiVersion: v1
kind: Service
metadata:
  name: epochfence-quorum
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app: epochfence-quorum
  ports:
    - name: quorum
      port: 29510
    - name: http
      port: 29511
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: epochfence-quorum
spec:
  replicas: 1
  strategy:
    type: Recreate
  selector:
    matchLabels:
      app: epochfence-quorum
  template:
    metadata:
      labels:
        app: epochfence-quorum
    spec:
      # A signalled service outlasts the pods' last upload.
      terminationGracePeriodSeconds: 600
      # Kubernetes would define EPOCHFENCE_QUORUM_* variables for the Service.
      enableServiceLinks: false
      # By default, a pod stays on a lost node for 300 s.
      tolerations:
        - key: node.kubernetes.io/unreachable
          operator: Exists
          effect: NoExecute
          tolerationSeconds: 0
        - key: node.kubernetes.io/not-ready
          operator: Exists
          effect: NoExecute
          tolerationSeconds: 0
      containers:
        - name: quorum
          image: IMAGE
          command:
            - epochfence
            - serve
            - --groups=4
            - --listen=0.0.0.0:29510
            - --http=0.0.0.0:29511
            # Use --http-cert instead if others can read the cluster network's traffic.
            - --http-cleartext
            - --checkpoint-url=s3://BUCKET/JOB
            - --run-id=RUN_ID
            - --data-dir=/data
            - --token-file=/secrets/token
            - --log-format=json
          envFrom:
            - secretRef:
                name: epochfence-store
          livenessProbe:
            httpGet:
              path: /healthz
              port: 29511
            timeoutSeconds: 5
          resources:
            requests:
              cpu: "1"
              memory: 512Mi
          volumeMounts:
            - name: data
              mountPath: /data
            - name: token
              mountPath: /secrets
              readOnly: true
      volumes:
        # The groups remember the job, so the service recovers on an empty disk.
        - name: data
          emptyDir: {}
        - name: token
          secret:
            secretName: epochfence-token
---
apiVersion: batch/v1
kind: Job
metadata:
  name: epochfence-members
spec:
  completionMode: Indexed
  completions: 9
  parallelism: 9
  backoffLimitPerIndex: 20
  # No kubelet reports the failure of a pod on a lost node. If the old pod still runs, the lock
  # on its data directory and the service both refuse the new one.
  podReplacementPolicy: TerminatingOrFailed
  template:
    spec:
      restartPolicy: Never
      enableServiceLinks: false
      # A deleted job needs this time for its last checkpoint and its upload.
      terminationGracePeriodSeconds: 600
      # The Job controller delays a replacement by 10 s or more. For a pod on a lost node it counts
      # from when the pod became unready. Nothing sets this condition, so that is the pod's start.
      # Members connect by pod IP, which needs no readiness.
      readinessGates:
        - conditionType: epochfence/never-ready
      tolerations:
        - key: node.kubernetes.io/unreachable
          operator: Exists
          effect: NoExecute
          tolerationSeconds: 0
        - key: node.kubernetes.io/not-ready
          operator: Exists
          effect: NoExecute
          tolerationSeconds: 0
      # A lost node should take as few groups as possible.
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              batch.kubernetes.io/job-name: epochfence-members
      containers:
        - name: member
          image: IMAGE
          command:
            - epochfence
            - run
            - --quorum=epochfence-quorum:29510
            - --groups=4
            - --group-size=2
            - --pool
            - --members-per-machine=1
            - --run-id=RUN_ID
            - --data-dir=/data/machine-$(JOB_COMPLETION_INDEX)
            - --token-file=/secrets/token
            - --log-format=json
            - --
            - python
            - examples/train_numpy.py
            - --steps=2000
          envFrom:
            - secretRef:
                name: epochfence-store
          env:
            - name: EPOCHFENCE_ADVERTISE_HOST
              valueFrom:
                fieldRef:
                  fieldPath: status.podIP
            # A CPU request does not limit the cores that the launcher sees.
            - name: OMP_NUM_THREADS
              value: "2"
          resources:
            requests:
              cpu: "2"
              memory: 2Gi
          volumeMounts:
            - name: data
              mountPath: /data
            - name: token
              mountPath: /secrets
              readOnly: true
      volumes:
        # Each pod uses its own subdirectory. With emptyDir, the loss of all pods without an
        # orderly stop loses the steps since the newest upload.
        - name: data
          persistentVolumeClaim:
            claimName: epochfence-data
        - name: token
          secret:
            secretName: epochfence-token
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: epochfence-data
spec:
  accessModes:
    - ReadWriteMany
  resources:
    requests:
      storage: 20Gi
