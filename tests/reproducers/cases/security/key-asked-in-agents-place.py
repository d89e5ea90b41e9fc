"""forger SRUN_ARGUMENT...: asks for n0's key in each way that is open to someone who has read srun's command line."""
import hmac, struct, subprocess, sys

PUBLIC_KEY, PURPOSE = b"09" + b"0" * 62, b"key request"
secrets = [bytes(32)]
for credential in (word for word in sys.argv if word.startswith("MUNGE:")):
    opened = subprocess.run(["unmunge", "--no-output", "--output=/dev/stdout", "--socket=/mnt/slurm/munge"],
                            input=credential.encode(), capture_output=True)
    assert opened.stdout or b"Unauthorized" in opened.stderr, opened.stderr
    secrets.append(bytes.fromhex(opened.stdout.decode()))
signed = struct.pack("<I", len(PURPOSE)) + PURPOSE + PUBLIC_KEY
for signature in ["", *(hmac.new(secret, signed, "sha256").hexdigest() for secret in secrets)]:
    print("ferry-agent-asks n0", PUBLIC_KEY.decode() + signature)
