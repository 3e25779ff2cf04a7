# Run by scripts/plot.
terminal(height) = sprintf("set terminal %s size 820,%d font 'sans-serif,%d' noenhanced background 'white'", \
    format eq "svg" ? "svg" : "pngcairo", height, format eq "svg" ? 13 : 10)
file(name) = sprintf("%s/%s.%s", directory, name, format)
ours = 0x1f6fb2; theirs = 0xa0a4a8; accent = 0xc8502d
style = "set datafile separator tab; set border 3 lc rgb '#606060'; set tics nomirror; set style fill solid noborder; unset key"

eval terminal(380); eval style
set output file("catch-up")
set title "Catch-up in floors: standard size at 2 Mbit/s, unless stated"
set xrange [0:8]; set yrange [*:*] reverse; set offsets 0, 0, 0.2, 0.2; set ytics scale 0; set title offset 0, 0.5
set arrow from 1.25, graph 0 to 1.25, graph 1 nohead dt 2 lc rgb accent front
set label "target, 1.25" at 1.25, graph 1 center offset 0, 0.5 tc rgb accent
plot "catch-up.tsv" using (0):0:(0):3:($0-0.33):($0+0.33):(strcol(1)[1:6] eq "Hawser" ? ours : theirs):ytic(1) \
        with boxxyerror lc rgb variable, \
    "" using 3:0:(sprintf("%s  (%d s)", strcol(3), $2)) with labels left offset 1.2, 0

reset; eval terminal(380); eval style
set output file("edits")
set title "Bytes on the wire for an edit"
set logscale y; set yrange [1:4e6]; set ytics ("1 KB" 1, "10 KB" 10, "100 KB" 100, "1 MB" 1e3, "10 MB" 1e4, "100 MB" 1e5, "1 GB" 1e6)
set grid ytics lc rgb "#d8d8d8"; set xtics scale 0; set bmargin 3.5; set key top right horizontal
set style data histogram; set style histogram clustered gap 1
set offsets -0.4, -0.4, 0, 0
plot for [n=2:5] "edits.tsv" using n:xtic(sprintf("%s\n%s", strcol(1), strcol(6))) title columnhead(n) \
    lc rgb word("#1f6fb2 #9cc3e4 #60646a #b8bcc0", n - 1)

reset; eval terminal(620); eval style
set output file("full-size")
set multiplot layout 3, 2 columnsfirst title "The vessel catches up, with 30 million files"
set grid lc rgb "#d8d8d8"; set lmargin 8; set yrange [0:*]
do for [mbit in "2 20"] {
    run = "full-size-".mbit.".tsv"
    set title mbit." Mbit/s: MB received"; unset xlabel; unset key
    plot run using ($1/60):2 with lines lw 2 lc rgb ours
    set title "Thousands of files still to come"; set key top right
    plot run using ($1/60):($3/1000) with lines lw 2 lc rgb ours title "to the vessel", \
        "" using ($1/60):($4/1000) with lines lw 2 lc rgb accent title "to shore"
    set title "Resident memory, MB"; set xlabel "minutes from link-up"; set key bottom right
    plot run using ($1/60):5 with lines lw 2 lc rgb ours title "vessel", \
        "" using ($1/60):6 with lines lw 2 lc rgb accent title "shore"
}
unset multiplot
