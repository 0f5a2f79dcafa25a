#!/usr/bin/env bash
# Generates the demo teacher's media. It needs espeak-ng, and ffmpeg with libvpx, libopus and fontconfig.
# The video takes about 25 CPU minutes. The files are committed because Go has no maintained VP8 or Opus
# encoder that works without cgo.
set -euo pipefail
cd "$(dirname "$0")"

duration=12
ffmpeg=(ffmpeg -hide_banner -loglevel error -y)

# One packet on each Ogg page. Pauses are digital silence, which Opus encodes in three bytes.
espeak-ng -v en-us -s 150 --stdout "Welcome to class. As the point moves around the circle, its height draws a sine wave.
  Raise your hand, and I will invite you to speak." |
	"${ffmpeg[@]}" -i - -af apad -t $duration -ar 48000 -ac 1 -c:a libopus -b:a 32k -application lowdelay -frame_duration 20 \
		-page_duration 20000 -fflags +bitexact speech.ogg

# encode_layer LAYER WIDTH HEIGHT FRAMES_PER_SECOND KBIT_PER_SECOND
encode_layer() {
	local layer=$1 width=$2 height=$3 rate=$4 bitrate=$5
	# Registers 0 and 1 are the coordinates in picture heights, 2 the angle, 3 the wave's height at x.
	local registers="st(0,X/H-0.42);st(1,0.52-Y/H);st(2,2*PI*T/4);st(3,0.25*sin(ld(2)-8*(ld(0)-0.36)))"
	local circle="clip((0.006-abs(hypot(ld(0),ld(1))-0.25))*H,0,1)"
	local point="clip((0.025-hypot(ld(0)-0.25*cos(ld(2)),ld(1)-0.25*sin(ld(2))))*H,0,1)"
	local wave="between(ld(0),0.36,1.25)*clip((0.007-abs(ld(1)-ld(3))/hypot(1,2*cos(ld(2)-8*(ld(0)-0.36))))*H,0,1)"
	# The picture's number, at 30 a second in every layer, as 16 squares with the highest bit first.
	local number_bit="255*mod(floor(round(T*30)/pow(2,15-floor(16*X/W))),2)"
	get_channel() { echo "'$registers;if(lt(Y,W/16),$number_bit,$1+($2-$1)*max($circle,max($point,$wave)))'"; }
	local text="fontcolor=white:fontsize=h/14:y=h*0.87"
	"${ffmpeg[@]}" -f lavfi -i "color=size=${width}x${height}:rate=$rate:duration=$duration,format=gbrp" -vf "
		geq=r=$(get_channel 18 255):g=$(get_channel 52 214):b=$(get_channel 64 120),
		drawtext=$text:x=w/20:text='Frame %{eif\:round(t*30)\:d}',
		drawtext=$text:x=w*0.95-tw:text='${height}p',format=yuv420p" \
		-c:v libvpx -b:v "${bitrate}k" -g $((2 * rate)) -keyint_min $((2 * rate)) -auto-alt-ref 0 -lag-in-frames 0 -error-resilient default \
		-ts-parameters "ts_number_layers=2:ts_target_bitrate=$((bitrate * 6 / 10)),$bitrate:ts_rate_decimator=2,1:ts_periodicity=2:ts_layer_id=0,1:ts_layering_mode=2" \
		-fflags +bitexact "layer$layer.ivf"
}

encode_layer 0 320 180 15 35
encode_layer 1 640 360 30 90
encode_layer 2 1280 720 30 200
