"""Shell text for a script that uses Apptainer. The image takes /usr and /etc from the host."""

import shutil

MAKE_IMAGE = """mkdir -p image/{usr,etc,tmp,proc,sys,dev,var/{tmp,local},.singularity.d/env}
ln -s usr/{bin,lib,lib64} image
"""
EXEC = f"{shutil.which('apptainer')} --silent exec --bind /usr,/etc"
