# shellcheck shell=bash
# A Slurm cluster of four nodes on loopback. All of it runs as the present user and lives in one folder.

install_slurm() {
    PATH=$PATH:/usr/sbin
    command -v slurmctld slurmd sbatch | wc -l | grep -qx 3 && return
    local sudo=()
    [[ $EUID == 0 ]] || sudo=(sudo)
    "${sudo[@]}" apt-get update -qq
    "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive \
        apt-get install -y -qq --no-install-recommends slurmctld slurmd slurm-client
}

# start_slurm FOLDER
start_slurm() {
    local home=$1 port=$((20000 + $$ % 1000 * 10)) node
    export SLURM_CONF=$home/slurm.conf
    mkdir -p "$home"/{controller,n1,n2,n3,n4}
    cat > "$SLURM_CONF" <<END
ClusterName=thresh
SlurmctldHost=$(hostname -s)(127.0.0.1)
SlurmctldPort=$port
SlurmUser=$(id -un)
SlurmdUser=$(id -un)
AuthType=auth/none
CredType=cred/none
CommunicationParameters=NoInAddrAny,NoCtldInAddrAny
StateSaveLocation=$home/controller
SlurmdSpoolDir=$home/%n
SlurmctldPidFile=$home/controller.pid
SlurmdPidFile=$home/%n.pid
SlurmctldLogFile=$home/controller.log
SlurmdLogFile=$home/%n.log
MailProg=/bin/true
MpiDefault=none
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SchedulerParameters=batch_sched_delay=0,sched_interval=1,sched_min_interval=0
SlurmdParameters=config_overrides
ReturnToService=2
KillWait=2
KillOnBadExit=1
NodeName=n[1-4] NodeHostname=$(hostname -s) NodeAddr=127.0.0.1 Port=[$((port + 1))-$((port + 4))] CPUs=4 RealMemory=2048
PartitionName=all Nodes=ALL Default=YES State=UP
END
    slurmctld -D &> /dev/null &
    slurm_daemons=($!)
    for node in n1 n2 n3 n4; do
        slurmd -D -N $node &> /dev/null &
        slurm_daemons+=($!)
    done
    await "Slurm's nodes to register" are_nodes_idle
}

stop_slurm() {
    [[ -v slurm_daemons ]] || return 0
    scancel --user="$(id -un)" || true
    (await "Slurm's jobs to end" is_queue_empty) || true
    kill "${slurm_daemons[@]}" || true
    wait
}

are_nodes_idle() { [[ $(sinfo -h -t idle -o %D 2> /dev/null) == 4 ]]; }
is_queue_empty() { [[ -z $(squeue -h) ]]; }

# await WHAT COMMAND...
await() {
    local what=$1 deadline=$((SECONDS + 60))
    shift
    until "$@"; do
        ((SECONDS < deadline)) || { echo "FAILED: gave up waiting for $what" >&2; exit 1; }
        sleep 0.1
    done
}
